//! The backend with eight lanes of 32 bits, which are multiplied four at a time.

mod field;
mod vector;

crate::curve::define_curve!("avx2");

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}
