//! Maps the executable's code in huge pages, which all its processes share.
//!
//! A quiet node wakes with a cold TLB, and its hot functions are spread over the whole executable.
//! `build.rs` aligns the code. See `journal/chain/small-epoch-tuning.md`.

use std::ops::Range;

use procfs_core::FromRead;
use procfs_core::process::MemoryMaps;

fn find_code_mapping() -> Option<Range<u64>> {
    let code_address = find_code_mapping as fn() -> _ as usize as u64;
    let maps = MemoryMaps::from_file("/proc/self/maps").ok()?;
    maps.iter().map(|map| map.address.0..map.address.1).find(|range| range.contains(&code_address))
}

/// A kernel that refuses leaves the code in small pages. Call it before huge pages are disabled for
/// the process's heap.
#[allow(unsafe_code, reason = "no library wraps this advice for an existing mapping safely")]
pub fn map_code_in_huge_pages() {
    let Some(code) = find_code_mapping() else { return };
    let apply_advice = |advice| {
        // SAFETY: None of the advice below changes the contents or the protection of any memory.
        unsafe {
            libc::madvise(code.start as *mut _, (code.end - code.start) as usize, advice) == 0
        }
    };
    // After a failed collapse, such as that of a file with unwritten pages, this makes the kernel retry
    // in the background.
    apply_advice(libc::MADV_HUGEPAGE);
    // Small pages are not populated, because that would only enlarge the page tables.
    if apply_advice(libc::MADV_COLLAPSE) {
        apply_advice(libc::MADV_POPULATE_READ);
    }
}
