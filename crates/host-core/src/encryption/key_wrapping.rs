//! Wraps a stream's key for its readers, so that a change of them alters few bytes of its segment.
//!
//! Readers form groups. Each group has its own key, which is wrapped for its members once and lasts
//! while all of them are readers. The stream's key is wrapped for each group, and for each reader
//! outside the groups. A segment has all of these, so a reader needs no earlier one.

use std::collections::BTreeMap;

use ring::hmac;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::PublicKey;

use super::Keyring;
use super::frame_cipher::{BaseKey, FrameDecryptor, FrameEncryptor};
use crate::segment::Segment;

/// A change wraps one key for each group, and up to twice this many for single readers.
const GROUP_SIZE: usize = 8;

/// One key for several hosts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct KeyEnvelope {
    /// Random, so that no pad repeats, even if a restore repeats an incarnation.
    #[serde(with = "serde_bytes")]
    salt: [u8; 16],
    /// For each of `hosts`, the key XOR the HMAC of `salt` under the pairwise key.
    #[serde(with = "serde_bytes")]
    ciphertexts: Vec<u8>,
    hosts: Vec<HostId>,
}

/// The key of one segment's frames. The segment's signature authenticates it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WrappedKeys {
    /// For each of `groups`, the key XOR the HMAC of `ungrouped.salt` under the group's key.
    #[serde(with = "serde_bytes")]
    group_ciphertexts: Vec<u8>,
    ungrouped: KeyEnvelope,
    /// Each has its group's key.
    groups: Vec<KeyEnvelope>,
}

/// The publisher's keys of one stream.
#[derive(Default)]
pub struct StreamKeys {
    readers: BTreeMap<HostId, PublicKey>,
    base_key: Option<BaseKey>,
    /// One for each of `wrapped.groups`.
    group_keys: Vec<BaseKey>,
    wrapped: WrappedKeys,
}

impl StreamKeys {
    /// Returns whether exactly the joined ones of `hosts` have the current key.
    pub fn has_readers(&self, keyring: &Keyring, hosts: impl Iterator<Item = HostId>) -> bool {
        self.base_key.is_some() && self.readers == list_readers(keyring, hosts)
    }

    /// Returns the key of the segment `number`, for the joined ones of `hosts`. No `number` may repeat.
    pub fn create_segment_key(
        &mut self,
        keyring: &mut Keyring,
        hosts: impl Iterator<Item = HostId>,
        number: u32,
    ) -> (FrameEncryptor, WrappedKeys) {
        let readers = list_readers(keyring, hosts);
        let base_key = match self.base_key {
            Some(base_key) if readers == self.readers => base_key,
            _ => self.replace_key(keyring, readers),
        };
        (FrameEncryptor::new(number, &base_key), self.wrapped.clone())
    }

    fn replace_key(
        &mut self,
        keyring: &mut Keyring,
        readers: BTreeMap<HostId, PublicKey>,
    ) -> BaseKey {
        let base_key = keyring.generate_random_bytes();
        let old = std::mem::take(self);
        let is_retained = |host| readers.get(host) == old.readers.get(host);
        let (mut group_keys, mut groups): (Vec<_>, Vec<_>) = (old.group_keys.iter())
            .zip(&old.wrapped.groups)
            .filter(|(_, group)| group.hosts.iter().all(is_retained))
            .map(|(key, group)| (*key, group.clone()))
            .unzip();
        let is_ungrouped = |host: &HostId| groups.iter().all(|it| !it.hosts.contains(host));
        let hosts = Vec::from_iter(readers.keys().copied().filter(is_ungrouped));
        let (new_groups, ungrouped_hosts) = hosts.as_chunks::<GROUP_SIZE>();
        for hosts in new_groups {
            let group_key = keyring.generate_random_bytes();
            group_keys.push(group_key);
            groups.push(KeyEnvelope::new(keyring, hosts, &group_key));
        }
        let ungrouped = KeyEnvelope::new(keyring, ungrouped_hosts, &base_key);
        let wrap_key = |group_key| apply_group_pad(group_key, &ungrouped.salt, &base_key);
        let group_ciphertexts = group_keys.iter().flat_map(wrap_key).collect();
        let wrapped = WrappedKeys { group_ciphertexts, ungrouped, groups };
        *self = Self { readers, base_key: Some(base_key), group_keys, wrapped };
        base_key
    }
}

impl KeyEnvelope {
    fn new(keyring: &mut Keyring, hosts: &[HostId], key: &BaseKey) -> Self {
        let salt = keyring.generate_random_bytes();
        let ciphertexts = hosts.iter().flat_map(|host| {
            let pairwise_key = keyring.find_pairwise_key(*host).expect("a reader has joined");
            apply_pad(pairwise_key, &salt, key)
        });
        Self { salt, ciphertexts: ciphertexts.collect(), hosts: hosts.to_vec() }
    }

    fn unwrap_key(&self, pairwise_key: &hmac::Key, host: HostId) -> Option<BaseKey> {
        let mut entries = self.hosts.iter().zip(self.ciphertexts.as_chunks().0);
        let (_, ciphertext) = entries.find(|(other, _)| **other == host)?;
        Some(apply_pad(pairwise_key, &self.salt, ciphertext))
    }
}

impl Keyring {
    /// Returns `None` if the authentic `segment` has no key for `local_host`.
    pub fn unwrap_segment_key(
        &mut self,
        segment: &Segment,
        local_host: HostId,
    ) -> Option<FrameDecryptor> {
        let WrappedKeys { group_ciphertexts, ungrouped, groups } = segment.keys.as_ref()?;
        // A pairwise key costs a key agreement, which a host that only relays does not need.
        segment.route.iter_subscribers().find(|host| *host == local_host)?;
        let pairwise_key = self.find_pairwise_key(segment.route.publisher())?;
        let base_key = ungrouped.unwrap_key(pairwise_key, local_host).or_else(|| {
            groups.iter().zip(group_ciphertexts.as_chunks().0).find_map(|(group, ciphertext)| {
                let group_key = group.unwrap_key(pairwise_key, local_host)?;
                Some(apply_group_pad(&group_key, &ungrouped.salt, ciphertext))
            })
        })?;
        Some(FrameDecryptor::new(segment.number, &base_key))
    }
}

fn list_readers(
    keyring: &Keyring,
    hosts: impl Iterator<Item = HostId>,
) -> BTreeMap<HostId, PublicKey> {
    hosts.filter_map(|host| Some((host, keyring.find_joined_key(host)?))).collect()
}

/// Wraps `key` under `wrapping_key`, or unwraps it.
fn apply_pad(wrapping_key: &hmac::Key, salt: &[u8], key: &BaseKey) -> BaseKey {
    let pad = hmac::sign(wrapping_key, salt);
    std::array::from_fn(|index| key[index] ^ pad.as_ref()[index])
}

fn apply_group_pad(group_key: &BaseKey, salt: &[u8], key: &BaseKey) -> BaseKey {
    apply_pad(&hmac::Key::new(hmac::HMAC_SHA256, group_key), salt, key)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;
    use trackmesh_protocol::keys::PrivateKey;

    use super::*;

    const HOST_COUNT: u32 = 30;

    /// Each host records all segments, and tries each group key that it ever had on each of them.
    #[test]
    fn only_the_readers_of_a_segment_can_derive_its_key() {
        let mut random = ChaCha20Rng::seed_from_u64(1);
        let mut keyring = Keyring::new(PrivateKey([0; 32]), "test", &[0; 32]);
        let hosts = Vec::from_iter((0..HOST_COUNT).map(HostId));
        for host in &hosts {
            keyring.insert_joined_host(*host, PrivateKey(random.random()).derive_public_key());
        }
        let (mut keys, mut readers) = (StreamKeys::default(), BTreeSet::from_iter(hosts.clone()));
        let mut history = Vec::new();
        for number in 0..60 {
            for _ in 0..random.random_range(0..3) {
                let host = HostId(random.random_range(0..HOST_COUNT));
                if !readers.remove(&host) {
                    readers.insert(host);
                }
            }
            let (_, wrapped) =
                keys.create_segment_key(&mut keyring, readers.iter().copied(), number);
            history.push((readers.clone(), keys.base_key.unwrap(), wrapped));
        }
        assert!(history.iter().filter(|(.., wrapped)| wrapped.groups.len() > 1).count() > 10);

        for host in hosts {
            let pairwise_key = keyring.find_pairwise_key(host).unwrap();
            let envelopes =
                history.iter().flat_map(|(.., it)| it.groups.iter().chain([&it.ungrouped]));
            let own_keys =
                BTreeSet::from_iter(envelopes.filter_map(|it| it.unwrap_key(pairwise_key, host)));
            let mut derived_keys = own_keys.clone();
            for (.., wrapped) in &history {
                for ciphertext in wrapped.group_ciphertexts.as_chunks().0 {
                    let unwrap_key =
                        |key| apply_group_pad(key, &wrapped.ungrouped.salt, ciphertext);
                    derived_keys.extend(own_keys.iter().map(unwrap_key));
                }
            }
            for (number, (readers, base_key, _)) in history.iter().enumerate() {
                let is_reader = readers.contains(&host);
                assert_eq!(derived_keys.contains(base_key), is_reader, "{host:?}, number={number}");
            }
        }
    }
}
