//! Sets `lacks_assembly` if OpenH264 is compiled for x86 without `nasm`, which its build only logs.

use std::env;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(lacks_assembly)");
    let needs_nasm = env::var_os("CARGO_FEATURE_CISCO").is_none()
        && env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|name| name.starts_with("x86"));
    if needs_nasm && Command::new("nasm").arg("-v").output().is_err() {
        println!("cargo::rustc-cfg=lacks_assembly");
    }
}
