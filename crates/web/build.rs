//! `include_dir!` tracks the content of the embedded files, but not files that are added.

fn main() {
    for directory in ["compositor", "console", "common"] {
        println!("cargo::rerun-if-changed=../../web/{directory}");
    }
}
