//! The part of `curve25519-dalek` that `snow` and `x25519-dalek` call, with XOR in place of scalar
//! multiplication. Every fuzz input starts with handshakes, whose key agreement would take most
//! of its time.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Point(pub [u8; 32]);

impl Point {
    pub fn mul_base_clamped(scalar: [u8; 32]) -> Self {
        Self([9; 32]).mul_clamped(scalar)
    }

    pub fn mul_clamped(self, scalar: [u8; 32]) -> Self {
        Self(std::array::from_fn(|index| self.0[index] ^ scalar[index]))
    }

    pub fn to_montgomery(self) -> Self {
        self
    }

    pub fn to_bytes(self) -> [u8; 32] {
        self.0
    }

    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl zeroize::DefaultIsZeroes for Point {}

pub mod edwards {
    pub use crate::Point as EdwardsPoint;
}

pub mod montgomery {
    pub use crate::Point as MontgomeryPoint;
}

pub mod traits {
    pub trait IsIdentity: Default + PartialEq {
        fn is_identity(&self) -> bool {
            *self == Self::default()
        }
    }

    impl IsIdentity for crate::Point {}
}
