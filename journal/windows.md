# Windows, invitation files and keys

## Problem

Most hosts use Windows, for which the code was only type-checked. Joining needed a terminal, and a start from another directory made another key, which the directors refused.
Nothing below ran on real Windows.

## The standard library

conda-forge has it for `windows-msvc`, whose linker needs Microsoft's libraries, and not for `windows-gnu`. Where rustup cannot add the target:

| Option | Result |
|---|---|
| `-Zbuild-std` | Works, but the whole product is then built with unstable options, and with a variable that Cargo keeps for its own tests |
| **A sysroot from `rust-src`** | Chosen: about 70 CPU-s once per target directory. The product is built by the same command as with rustup |

OpenH264 needs the C++ library. `CXXSTDLIB=static:-bundle=stdc++` failed, because its build script names the library four times and rustc refuses repeated modifiers.
A search directory that has only `libstdc++.a` works, and the program imports only DLLs of Windows. It has no libavcodec, so it uses the built-in decoder.

## The cost in CI

The lint alone took 830 CPU-s in CI, with a profile that optimizes build scripts, macros and C code. Clippy is a compiler, so one `cargo rustc` with it as the workspace's wrapper lints and links.
That lint used to cover the Cisco feature, which `lint crates` now enables; a run of its own took 312 CPU-s.

| Build, on 24 cores at a load of 80 to 140 | CPU-s |
|---|---|
| Unoptimized, with the decoder, the scaler, OpenH264 and the stage at level 1 | 1,122, of which the stage took 116 and the decoder 28 |
| **Nothing optimized** | About 990, computed: the stage took 10 and the decoder 5 when only they were built again |

With level 1, a 704x396 source still overloaded the stage on that machine. The test now has a 200x120 source, which needs no optimization, and accepts the halved pictures of an overloaded stage.

## What Wine showed

- Starting the stage blocked the host's only thread for 275 and 297 ms, with an executable of 183 MB. On Windows it now starts on the blocking pool.
- Opening the browser on its own thread failed 4 of 20 runs: a new socket was invalid, or the API never answered. Probably Wine closes a registry handle twice when it looks up the browser. It now opens before the host starts.
- Wine 8.0 lacks `bcryptprimitives.dll`, cannot bind an IPv4-only socket for `quinn-udp`, and does not merge the user's file associations into `HKCR`. The test makes up for all three.
- It maps an access control list with only the user to mode 0750, so the test can check only the bits for others.
- A test that hung was not Wine's handling of SIGINT, as I guessed, but a recursive listing of a profile with links to its own parent.

Windows rounds timeouts to 15.6 ms, so the host asks for 1 ms. Wine has no such rounding, and the effect is unmeasured.

## Keys

| Option | Result |
|---|---|
| One key for each user | Two hosts of one user would share an identity, and the locks and exit records beside the key |
| One for each invitation | A new invitation would lose the exit records and the encoders' timelines |
| **One for each replica group, session and host name** | Chosen |

An existing `trackmesh-host.key` cannot always come first: it may be from an earlier show, while this invitation was first used elsewhere. The stored key cannot always come first either:
one start in the wrong directory would hide the right key for good. So the stored key starts as a copy of the local one, and a process deletes a key that it stored and that the directors refused.

`trackmesh host` keeps its token in the working directory, where scripts read it. `trackmesh FILE` has one token for each user, so the URL in OBS outlasts a show.
On Linux every user can read a browser's arguments, so the browser gets a private file that redirects to the page. Confined browsers may be unable to read it.
