use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::SmallMap;

proptest! {
    // `PROPTEST_RNG_SEED` selects other inputs.
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), ..ProptestConfig::default() })]
    #[test]
    fn operations_match_btree_map(operations in prop::collection::vec((0..6, 0..8_u8), 0..64)) {
        let (mut map, mut expected) = (SmallMap::default(), BTreeMap::new());
        for (value, (operation, key)) in operations.into_iter().enumerate() {
            match operation {
                0 => prop_assert_eq!(map.remove(&key), expected.remove(&key)),
                1 => prop_assert_eq!(map.pop_first(), expected.pop_first()),
                2 => {
                    map.retain(|other, _| other % 4 != key);
                    expected.retain(|other, _| other % 4 != key);
                }
                3 => prop_assert_eq!(map.get_or_insert_with(key, || value), expected.entry(key).or_insert(value)),
                _ => {
                    map.insert(key, value);
                    expected.insert(key, value);
                }
            }
            prop_assert!(map.iter().eq(&expected));
            for key in 0..8 {
                prop_assert_eq!(map.get(&key), expected.get(&key));
                prop_assert!(map.range(..key).eq(expected.range(..key)));
                prop_assert!(map.range(..=key).eq(expected.range(..=key)));
                prop_assert!(map.range_mut(key..).eq(expected.range_mut(key..)));
            }
        }
    }
}
