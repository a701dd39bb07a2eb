//! [`Progress`]: prints each step of a run to standard error, and at the end how long each took.

use std::fmt::Display;
use std::time::Instant;

use parking_lot::Mutex;

/// Each step with its start.
pub struct Progress(Mutex<Vec<(String, Instant)>>);

impl Progress {
    pub fn new(first_step: &str) -> Self {
        Self(Mutex::new(vec![(first_step.to_owned(), Instant::now())]))
    }

    /// Prints `text` with the time since the run began.
    pub fn print_line(&self, text: impl Display) {
        eprintln!("[{:6.1} s] {text}", self.0.lock()[0].1.elapsed().as_secs_f64());
    }

    /// Ends the previous step.
    pub fn start_step(&self, step: impl Display) {
        self.print_line(&step);
        self.0.lock().push((step.to_string(), Instant::now()));
    }

    /// Ends the last step.
    pub fn print_durations(&self) {
        let steps = self.0.lock().clone();
        let ends = steps[1..].iter().map(|(_, start)| *start).chain([Instant::now()]);
        let durations = steps
            .iter()
            .zip(ends)
            .map(|((step, start), end)| format!("{:.1} s {step}", (end - *start).as_secs_f64()));
        self.print_line(format_args!("steps: {}", Vec::from_iter(durations).join("; ")));
    }
}
