//! Returns a node's free heap pages to the system. See `journal/measurements/memory.md`.

use std::time::Duration;

use buttonwood_runtime::Host;

const RELEASE_INTERVAL: Duration = Duration::from_secs(20);
/// A process that has touched fewer new pages since its last growth has too little to release.
const MIN_GROWTH_PAGE_FAULTS: u64 = 128;
/// They cover the lifetime of every cache that a growth may have filled.
const RELEASES_PER_GROWTH: u32 = 3;

/// Spares an idle node the thread of each release, and the faults on the pages that it needs again.
#[derive(Default)]
struct ReleaseSchedule {
    /// As of the last growth.
    page_fault_count: u64,
    remaining_count: u32,
}

impl ReleaseSchedule {
    /// Returns whether to release now, after `page_fault_count` faults since the start.
    fn take_release(&mut self, page_fault_count: u64) -> bool {
        if page_fault_count >= self.page_fault_count + MIN_GROWTH_PAGE_FAULTS {
            *self = Self { page_fault_count, remaining_count: RELEASES_PER_GROWTH };
        }
        let is_due = self.remaining_count > 0;
        self.remaining_count -= u32::from(is_due);
        is_due
    }
}

pub(crate) async fn release_memory_periodically(host: Host) {
    // Nodes that start together release at different times.
    let first_delay_ms = host.get_random_u64() % RELEASE_INTERVAL.as_millis() as u64;
    tokio::time::sleep(Duration::from_millis(first_delay_ms)).await;
    let mut schedule = ReleaseSchedule::default();
    loop {
        if schedule.take_release(count_page_faults()) {
            host.run_blocking(release_free_heap_pages).await;
        }
        tokio::time::sleep(RELEASE_INTERVAL).await;
    }
}

#[allow(unsafe_code, reason = "no dependency wraps getrusage")]
fn count_page_faults() -> u64 {
    // SAFETY: Zeros are a valid `rusage`, and the call writes only to it.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    usage.ru_minflt as u64
}

/// By itself glibc returns only the end of a heap, so each peak would stay resident.
#[allow(unsafe_code, reason = "no library wraps malloc_trim")]
fn release_free_heap_pages() {
    // SAFETY: `malloc_trim` has no precondition, and locks each arena.
    unsafe { libc::malloc_trim(0) };
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::hint::black_box;
    use std::os::unix::fs::FileExt;

    use super::*;

    const BLOCK_BYTES: usize = 64 << 10;

    /// Reads the page's present bit in `/proc/self/pagemap`.
    fn is_resident(byte: *const u8) -> bool {
        let mut entry = [0; 8];
        let offset = byte.addr() / rustix::param::page_size() * entry.len();
        let page_map = File::open("/proc/self/pagemap").unwrap();
        page_map.read_exact_at(&mut entry, offset as u64).unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
    }

    #[test]
    fn releases_follow_a_sudden_or_a_slow_growth_and_then_end() {
        let mut schedule = ReleaseSchedule::default();
        let releases = [500, 501, 502, 503, 600, 628].map(|count| schedule.take_release(count));
        assert_eq!(releases, [true, true, true, false, false, true]);
        let earlier_count = count_page_faults();
        black_box(vec![1u8; 64 << 20]);
        assert!(count_page_faults() > earlier_count);
    }

    #[test]
    fn free_blocks_below_a_live_one_leave_memory() {
        let allocate_block = || black_box(vec![1u8; BLOCK_BYTES]);
        let (blocks, live_blocks): (Vec<_>, Vec<_>) =
            (0..32).map(|_| (allocate_block(), allocate_block())).unzip();
        let free_bytes = Vec::from_iter(blocks.iter().map(|it| &raw const it[BLOCK_BYTES / 2]));
        let count_resident = || free_bytes.iter().filter(|byte| is_resident(**byte)).count();
        drop(blocks);
        assert!(count_resident() > free_bytes.len() / 2);
        release_free_heap_pages();
        assert!(count_resident() < free_bytes.len() / 2);
        assert!(live_blocks.iter().flatten().all(|byte| *byte == 1));
    }
}
