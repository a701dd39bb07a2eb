//! Keeps a node's resident memory near what it uses. See `journal/memory.md`.

use std::time::Duration;

use buttonwood_runtime::Host;
use procfs_core::FromRead;
use procfs_core::process::{MMPermissions, MMapPath, MemoryMap, MemoryMaps};

const RELEASE_INTERVAL: Duration = Duration::from_secs(20);

pub(crate) async fn release_memory_periodically(host: Host) {
    // Nodes that start together release at different times.
    let first_delay_ms = host.get_random_u64() % RELEASE_INTERVAL.as_millis() as u64;
    tokio::time::sleep(Duration::from_millis(first_delay_ms)).await;
    loop {
        host.run_blocking(|| {
            unmap_clean_file_pages();
            release_free_heap_pages();
        })
        .await;
        tokio::time::sleep(RELEASE_INTERVAL).await;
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

/// Unmaps the code and constants of the executable and its libraries. They stay in the page cache,
/// and those that are still in use are mapped again by minor faults.
#[allow(unsafe_code, reason = "madvise takes an address range")]
fn unmap_clean_file_pages() {
    let Ok(mappings) = MemoryMaps::from_file("/proc/self/smaps") else { return };
    for mapping in mappings.iter().filter(|mapping| is_clean_file_mapping(mapping)) {
        let (start, end) = mapping.address;
        // SAFETY: The range is read-only and has no private copy of a page, so its contents do not
        // change. A node never unmaps a file, so the range still belongs to that mapping.
        unsafe { libc::madvise(start as _, (end - start) as usize, libc::MADV_DONTNEED) };
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Large enough to have pages that no neighbour's fault maps.
    static UNUSED_CONSTANT: [u8; 8 << 20] = [7; _];
    const BLOCK_BYTES: usize = 64 << 10;

    /// Reads the page's present bit in `/proc/self/pagemap`.
    fn is_resident(byte: *const u8) -> bool {
        let mut entry = [0; 8];
        let offset = byte.addr() / rustix::param::page_size() * entry.len();
        let page_map = std::fs::File::open("/proc/self/pagemap").unwrap();
        page_map.read_exact_at(&mut entry, offset as u64).unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
    }

    #[test]
    fn unmapped_constants_leave_memory_and_relocated_ones_keep_their_value() {
        static RELOCATED: &u8 = &UNUSED_CONSTANT[4 << 20];
        assert_eq!(**black_box(&RELOCATED), 7);
        assert!(is_resident(RELOCATED));
        unmap_clean_file_pages();
        assert!(!is_resident(RELOCATED));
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
