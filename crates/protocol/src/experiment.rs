//! Temporary switches for the comparisons in `journal/delay-tuning.md`.

/// Returns the number in the environment variable `TRACKMESH_EXPERIMENT_$name`, or `$default`.
#[macro_export]
macro_rules! experiment {
    ($name:ident, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("TRACKMESH_EXPERIMENT_", stringify!($name)))
                .map_or($default, |text| text.parse().expect("an experiment value is a number"))
        });
        *VALUE
    }};
}

/// As `experiment`, for a duration in milliseconds.
#[macro_export]
macro_rules! experiment_ms {
    ($name:ident, $default:expr) => {
        std::time::Duration::from_micros(($crate::experiment!($name, $default) * 1000.0) as u64)
    };
}
