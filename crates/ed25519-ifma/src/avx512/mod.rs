//! The backend with eight lanes of 64 bits, and 52-bit multiplications.

mod field;
mod vector;

crate::curve::define_curve!("avx512dq,avx512ifma");

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}
