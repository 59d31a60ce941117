//! Assembles the compositor's WebAssembly module, and tracks the directories of the pages.

use std::error::Error;
use std::path::Path;
use std::{env, fs};

fn main() -> Result<(), Box<dyn Error>> {
    // `include_dir!` tracks the content of the embedded files, but not files that are added.
    for directory in ["compositor", "console", "common", "talent"] {
        println!("cargo::rerun-if-changed=../../web/{directory}");
    }
    let module = wat::parse_file("../../web/compositor/video/rows.wat")?;
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("rows.wasm"), module)?)
}
