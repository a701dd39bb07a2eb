//! The history file: a format tag, then an LZ4 frame of borsh-encoded events and an end marker.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use lz4_flex::frame::{FrameDecoder, FrameEncoder, FrameInfo};
use parking_lot::Mutex;

use super::{Call, Event};

const FORMAT_TAG: &[u8; 16] = b"bw-history-v001\n";
const BLOCK_BYTES: usize = 1 << 20;
const CALL_BUFFER_BYTES: usize = 64 << 10;
/// Recording blocks only when the disk is this many blocks behind.
const MAX_QUEUED_BLOCKS: usize = 1_024;
const EVENTS_PER_BATCH: usize = 256;
const MAX_QUEUED_BATCHES: usize = 4;

/// Each load machine has its own file.
pub fn get_history_file_name(shard_index: u32) -> String {
    if shard_index == 0 { "history.bin".into() } else { format!("history-{shard_index}.bin") }
}

/// Appends events from any thread. Another thread compresses and writes them.
pub struct Recorder {
    origin: Instant,
    /// `None` once the file is finished.
    output: Mutex<Option<Output>>,
}

struct Output {
    block: Vec<u8>,
    blocks: SyncSender<Vec<u8>>,
    writer: JoinHandle<io::Result<()>>,
}

impl Output {
    /// `None` is the end marker.
    fn append_event(&mut self, event: Option<&Event>) {
        event.serialize(&mut self.block).expect("an event can be encoded");
        self.send_block_from(if event.is_some() { BLOCK_BYTES } else { 0 });
    }

    fn send_block_from(&mut self, min_bytes: usize) {
        if self.block.len() >= min_bytes {
            let block = std::mem::replace(&mut self.block, Vec::with_capacity(2 * BLOCK_BYTES));
            // The writer stops only on an error, which `finish` returns.
            let _ = self.blocks.send(block);
        }
    }
}

impl Recorder {
    /// Times count from `origin`.
    pub fn create(path: &Path, origin: Instant) -> anyhow::Result<Self> {
        let mut file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (blocks, receiver) = sync_channel::<Vec<u8>>(MAX_QUEUED_BLOCKS);
        let writer = std::thread::spawn(move || {
            file.write_all(FORMAT_TAG)?;
            let frame_info = FrameInfo::new().block_checksums(true);
            let mut encoder = FrameEncoder::with_frame_info(frame_info, file);
            receiver.iter().try_for_each(|block| encoder.write_all(&block))?;
            encoder.finish()?.flush()
        });
        let output = Mutex::new(Some(Output { block: Vec::new(), blocks, writer }));
        Ok(Self { origin, output })
    }

    pub fn get_time_us(&self) -> u64 {
        self.convert_to_time_us(Instant::now())
    }

    pub fn convert_to_time_us(&self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.origin).as_micros() as u64
    }

    pub fn convert_to_instant(&self, time_us: u64) -> Instant {
        self.origin + Duration::from_micros(time_us)
    }

    pub fn record_event(&self, event: &Event) {
        if let Some(output) = &mut *self.output.lock() {
            output.append_event(Some(event));
        }
    }

    /// Completes the file. Later events are dropped.
    pub fn finish(&self) -> anyhow::Result<()> {
        let output = self.output.lock().take();
        let Some(mut output) = output else { return Ok(()) };
        output.append_event(None);
        drop(output.blocks);
        let result = output.writer.join().expect("the writer does not panic");
        result.context("cannot write the history")
    }
}

pub trait CallSink: Sync {
    fn get_time_us(&self) -> u64;
    fn record_call(&self, call: Call);
}

impl CallSink for Recorder {
    fn get_time_us(&self) -> u64 {
        self.get_time_us()
    }

    fn record_call(&self, call: Call) {
        self.record_event(&Event::Call(call));
    }
}

/// Collects the calls of one task, so that tasks rarely contend for the recorder. The last ones are
/// recorded when it is dropped.
pub struct CallBuffer<'a> {
    recorder: &'a Recorder,
    encoded_events: Mutex<Vec<u8>>,
}

impl<'a> CallBuffer<'a> {
    pub fn new(recorder: &'a Recorder) -> Self {
        Self { recorder, encoded_events: Mutex::default() }
    }

    fn move_events(&self, encoded_events: &mut Vec<u8>) {
        if let Some(output) = &mut *self.recorder.output.lock() {
            output.block.append(encoded_events);
            output.send_block_from(BLOCK_BYTES);
        }
    }
}

impl CallSink for CallBuffer<'_> {
    fn get_time_us(&self) -> u64 {
        self.recorder.get_time_us()
    }

    fn record_call(&self, call: Call) {
        let encoded_events = &mut *self.encoded_events.lock();
        Some(Event::Call(call)).serialize(encoded_events).expect("an event can be encoded");
        if encoded_events.len() >= CALL_BUFFER_BYTES {
            self.move_events(encoded_events);
        }
    }
}

impl Drop for CallBuffer<'_> {
    fn drop(&mut self) {
        self.move_events(&mut self.encoded_events.lock());
    }
}

/// Passes the events to `batches`, until its receiver is dropped.
fn decode_events(path: &Path, batches: SyncSender<Vec<Event>>) -> anyhow::Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    let mut tag = [0; FORMAT_TAG.len()];
    let is_history = file.read_exact(&mut tag).is_ok() && tag == *FORMAT_TAG;
    ensure!(is_history, "it does not start with {}", FORMAT_TAG.escape_ascii());
    let mut reader = BufReader::with_capacity(BLOCK_BYTES, FrameDecoder::new(file));
    let mut batch = Vec::with_capacity(EVENTS_PER_BATCH);
    for index in 0u64.. {
        let event = Option::<Event>::deserialize_reader(&mut reader)
            .with_context(|| format!("event {index} is truncated or corrupt"))?;
        let Some(event) = event else { break };
        batch.push(event);
        if batch.len() == EVENTS_PER_BATCH
            && batches
                .send(std::mem::replace(&mut batch, Vec::with_capacity(EVENTS_PER_BATCH)))
                .is_err()
        {
            break;
        }
    }
    _ = batches.send(batch);
    Ok(())
}

/// Calls `visit` with each event in the order of recording. Another thread decodes them.
pub fn read_history(
    path: &Path,
    mut visit: impl FnMut(Event) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let result = std::thread::scope(|scope| {
        let (sender, batches) = sync_channel(MAX_QUEUED_BATCHES);
        let decoder = scope.spawn(|| decode_events(path, sender));
        for (index, event) in batches.into_iter().flatten().enumerate() {
            visit(event).with_context(|| format!("event {index} is invalid"))?;
        }
        decoder.join().expect("the decoder does not panic")
    });
    result.with_context(|| format!("cannot read history {}", path.display()))
}
