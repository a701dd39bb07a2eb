//! Keeps a node's resident memory near what it uses. See `journal/memory.md`.

use std::time::Duration;

use buttonwood_runtime::Host;
use procfs_core::FromRead;
use procfs_core::process::{MMPermissions, MMapPath, MemoryMap, MemoryMaps};

const RELEASE_INTERVAL: Duration = Duration::from_secs(20);

/// Call it before the node starts, while no other thread maps files.
pub(crate) fn release_memory_periodically(host: Host) -> impl Future<Output = ()> {
    let ranges = list_clean_file_ranges();
    async move {
        // Nodes that start together release at different times.
        let first_delay_ms = host.get_random_u64() % RELEASE_INTERVAL.as_millis() as u64;
        tokio::time::sleep(Duration::from_millis(first_delay_ms)).await;
        loop {
            let ranges = ranges.clone();
            host.run_blocking(move || {
                unmap_file_pages(&ranges);
                release_free_heap_pages();
            })
            .await;
            tokio::time::sleep(RELEASE_INTERVAL).await;
        }
    }
}

/// By itself glibc returns only the end of a heap, so each peak would stay resident.
#[allow(unsafe_code, reason = "no library wraps malloc_trim")]
fn release_free_heap_pages() {
    // SAFETY: `malloc_trim` has no precondition, and locks each arena.
    unsafe { libc::malloc_trim(0) };
}

/// Returns whether every page of `mapping` can be read from its file again.
fn is_clean_file_mapping(mapping: &MemoryMap) -> bool {
    matches!(mapping.pathname, MMapPath::Path(_))
        && !mapping.perms.contains(MMPermissions::WRITE)
        && ["Anonymous", "Swap"].iter().all(|field| mapping.extension.map.get(*field) == Some(&0))
}

/// Returns the addresses of the code and constants of the executable and its libraries.
///
/// A later mapping may be temporary: name resolution loads libraries, for which glibc maps and unmaps
/// `ld.so.cache`. If the heap reused such a range before `madvise`, that would zero live memory.
fn list_clean_file_ranges() -> Vec<(u64, u64)> {
    let mappings = MemoryMaps::from_file("/proc/self/smaps").into_iter().flatten();
    mappings.filter(is_clean_file_mapping).map(|mapping| mapping.address).collect()
}

/// The pages stay in the page cache, and those that are still in use are mapped again by minor faults.
#[allow(unsafe_code, reason = "madvise takes an address range")]
fn unmap_file_pages(ranges: &[(u64, u64)]) {
    for &(start, end) in ranges {
        // SAFETY: The range is read-only and has no private copy of a page, so its contents do not
        // change. It was mapped when the process started, and so stays mapped.
        unsafe { libc::madvise(start as _, (end - start) as usize, libc::MADV_DONTNEED) };
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::hint::black_box;
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::FileExt;
    use std::ptr::null_mut;

    use super::*;

    /// Large enough to have pages that no neighbour's fault maps.
    static UNUSED_CONSTANT: [u8; 8 << 20] = [7; _];
    const BLOCK_BYTES: usize = 64 << 10;

    /// Reads the page's present bit in `/proc/self/pagemap`.
    fn is_resident(byte: *const u8) -> bool {
        let mut entry = [0; 8];
        let offset = byte.addr() / rustix::param::page_size() * entry.len();
        let page_map = File::open("/proc/self/pagemap").unwrap();
        page_map.read_exact_at(&mut entry, offset as u64).unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
    }

    /// Maps the first page of a file for the rest of the process.
    #[allow(unsafe_code, reason = "mmap returns an address")]
    fn map_file_page() -> &'static u8 {
        let file = File::open("/proc/self/exe").unwrap();
        let (protection, descriptor) = (libc::PROT_READ, file.as_raw_fd());
        // SAFETY: The mapping is new and never unmapped, and a running executable cannot change.
        unsafe {
            let address = libc::mmap(null_mut(), 1, protection, libc::MAP_PRIVATE, descriptor, 0);
            assert_ne!(address, libc::MAP_FAILED);
            &*address.cast()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_initial_mappings_leave_memory_and_relocated_constants_keep_their_value() {
        static RELOCATED: &u8 = &UNUSED_CONSTANT[4 << 20];
        let release = release_memory_periodically(Host::real());
        let later_byte = map_file_page();
        assert_eq!((**black_box(&RELOCATED), *black_box(later_byte)), (7, 0x7f));
        assert!(is_resident(RELOCATED));
        tokio::time::timeout(2 * RELEASE_INTERVAL, release).await.unwrap_err();
        assert_eq!((is_resident(RELOCATED), is_resident(later_byte)), (false, true));
        assert_eq!(**black_box(&RELOCATED), 7);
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
