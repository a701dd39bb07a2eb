//! A case file for the Python checker, with the verdict of the Rust code on each line.

use std::process::Output;

use buttonwood_protocol::*;

/// Python's cause for every line that follows an invalid genesis.
const NO_GENESIS: &str = "no valid genesis precedes this line";
/// Python checks this rule last, so it has accepted all others if it names this one.
const LAST_PYTHON_RULE: &str = "step 9 (nothing unused)";

enum Verdict {
    /// With the line that Python must print.
    Valid(String),
    Invalid(String),
    Genesis {
        is_valid: bool,
    },
}

#[derive(Default)]
pub struct Cases {
    pub text: String,
    /// For each line of output, the input that it is about and the expected verdict.
    verdicts: Vec<(Vec<u8>, Verdict)>,
    registry: Option<Registry>,
    cache: CheckpointCache,
}

impl Cases {
    fn add_line(&mut self, keyword: &str, bytes: &[u8], verdict: Verdict) {
        self.text += &format!("{keyword} {}\n", hex::encode(bytes));
        self.verdicts.push((bytes.to_vec(), verdict));
    }

    pub fn get_next_version(&self) -> RegistryVersion {
        RegistryVersion(self.registry.as_ref().unwrap().get_version().0 + 1)
    }

    pub fn add_genesis(&mut self, bytes: &[u8]) {
        self.registry =
            decode(bytes).ok().and_then(|genesis| Registry::from_genesis(&genesis).ok());
        self.add_line("genesis", bytes, Verdict::Genesis { is_valid: self.registry.is_some() });
        // A genesis line has no output, so the cause for an empty witness stands in for it.
        self.text += "witness\n";
    }

    pub fn add_entry(&mut self, bytes: &[u8]) {
        let registry = self.registry.as_mut().unwrap();
        let verdict = match decode(bytes).map(|entry| registry.apply_entry(entry)) {
            Ok(Ok(())) => Verdict::Valid("valid".to_owned()),
            Ok(Err(error)) => Verdict::Invalid(error.to_string()),
            Err(error) => Verdict::Invalid(error.to_string()),
        };
        self.add_line("entry", bytes, verdict);
    }

    /// Returns the header of a valid witness.
    pub fn add_witness(&mut self, bytes: &[u8]) -> Option<EpochHeader> {
        let registry = self.registry.as_ref().unwrap();
        let result = Witness::from_bytes(bytes)
            .and_then(|witness| verify_witness_cached(registry, &witness, &self.cache));
        let verdict = match &result {
            Ok(epoch) => {
                Verdict::Valid(format!("valid {}", hex::encode(epoch.header.compute_hash())))
            }
            Err(error) => Verdict::Invalid(error.to_string()),
        };
        self.add_line("witness", bytes, verdict);
        result.ok().map(|epoch| epoch.header)
    }

    pub fn count_refusals(&self, part: &str) -> usize {
        let has_cause =
            |verdict: &Verdict| matches!(verdict, Verdict::Invalid(cause) if cause.contains(part));
        self.verdicts.iter().filter(|(_, verdict)| has_cause(verdict)).count()
    }

    pub fn compare_verdicts(&self, python: &Output) {
        let [stdout, stderr] =
            [&python.stdout, &python.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert_eq!(stdout.lines().count(), self.verdicts.len(), "{stderr}");
        let unused_nodes = WitnessError::UnusedNodes.to_string();
        for ((input, verdict), line) in self.verdicts.iter().zip(stdout.lines()) {
            let (agrees, rust) = match verdict {
                Verdict::Valid(expected) => (line == expected, &expected[..]),
                // A mutation that breaks a rule often leaves nodes unused too, which must not hide
                // that Python lacks the rule.
                Verdict::Invalid(cause) if line.contains(LAST_PYTHON_RULE) => {
                    (*cause == unused_nodes, &cause[..])
                }
                Verdict::Invalid(cause) => (line.starts_with("invalid "), &cause[..]),
                Verdict::Genesis { is_valid: true } => (!line.contains(NO_GENESIS), "valid"),
                Verdict::Genesis { is_valid: false } => (line.contains(NO_GENESIS), "invalid"),
            };
            assert!(agrees, "Rust: {rust}\nPython: {line}\ninput: {}", hex::encode(input));
        }
        let valid_count = stdout.lines().filter(|line| line.starts_with("valid")).count();
        println!("{} verdicts agree, of which {valid_count} are valid", self.verdicts.len());
    }
}
