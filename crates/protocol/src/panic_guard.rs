//! Confines a panic to work whose state is discarded afterwards. Any other panic ends the process.
//! See `journal/panic-containment.md`.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, PanicHookInfo, catch_unwind};

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// The message of a panic that [`catch_panic`] has caught.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct PanicError(String);

/// Runs `work`. After an error, the caller must discard everything that `work` may have changed.
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T, PanicError> {
    let was_guarded = IS_GUARDED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(was_guarded);
    result.map_err(|payload| {
        let literal = payload.downcast_ref::<&str>().map(|message| (*message).to_owned());
        PanicError(literal.or_else(|| payload.downcast_ref().cloned()).unwrap_or_default())
    })
}

/// Passes each panic to `report`. Outside [`catch_panic`], then calls `flush` and aborts the process,
/// which its peers handle as a crash. A process that had lost only one task would look healthy.
pub fn install_panic_hook(report: impl Fn(&PanicHookInfo) + Send + Sync + 'static, flush: fn()) {
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !IS_GUARDED.get() {
            flush();
            std::process::abort();
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const CHILD_VARIABLE: &str = "TRACKMESH_TEST_PANIC_CHILD";

    #[test]
    fn only_a_panic_outside_a_guard_aborts_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            install_panic_hook(|_| {}, || println!("flushed"));
            let index = 7;
            let result = catch_panic(|| {
                println!("{:?}", catch_panic(|| panic!("inner")));
                panic!("index={index}")
            });
            println!("{result:?}");
            std::thread::spawn(|| panic!("unguarded")).join().ok();
            return println!("survived");
        }
        let name = std::thread::current().name().unwrap().to_owned();
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", &name, "--nocapture"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        let expected = "Err(PanicError(\"inner\"))\nErr(PanicError(\"index=7\"))\nflushed\n";
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(!output.status.success() && text.ends_with(expected), "{text}");
    }
}
