//! Serves the pages under `web/` from inside the binary. The files hold no secret and need no token.

use axum::Router;
use axum::http::header;
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use include_dir::{Dir, DirEntry, File, include_dir};

static COMMON: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../web/common");
static COMPOSITOR: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../web/compositor");
static CONSOLE: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../web/console");
static TALENT: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../web/talent");
static ROWS_MODULE: File =
    File::new("rows.wasm", include_bytes!(concat!(env!("OUT_DIR"), "/rows.wasm")));

const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; img-src 'self' data:";

/// Serves the crew console at `/`, and the files that it loads. The page can connect only to its
/// own origin and those of `list_origins`.
pub fn create_console_router<S: Clone + Send + Sync + 'static>(
    list_origins: impl Fn() -> Vec<String> + Clone + Send + Sync + 'static,
) -> Router<S> {
    let allow_origins = move |response: Response| {
        let origins = list_origins().join(" ");
        let policy = format!("{CONTENT_SECURITY_POLICY}; connect-src 'self' {origins}");
        std::future::ready(([(header::CONTENT_SECURITY_POLICY, policy)], response).into_response())
    };
    create_page_router(&["/"], "console", &CONSOLE)
        .merge(create_common_router())
        .route_layer(map_response(allow_origins))
}

/// Serves the talent's page at `/`, the compositor at `/compositor`, and the files that they load.
pub fn create_host_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    create_page_router(&["/"], "talent", &TALENT)
        .route_layer(map_response(isolate_page))
        .merge(create_compositor_router())
}

/// Serves the crew console at `/`, and the compositor's modules, with which it plays the sources.
pub fn create_monitor_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    create_page_router(&["/"], "console", &CONSOLE)
        .route_layer(map_response(isolate_page))
        .merge(create_compositor_router())
}

/// Another site must neither overlay the controls that put a source on air, nor navigate the tab.
async fn isolate_page(response: Response) -> impl IntoResponse {
    ([("x-frame-options", "DENY"), ("cross-origin-opener-policy", "same-origin")], response)
}

fn create_compositor_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    create_page_router(&["/compositor", "/compositor/"], "compositor", &COMPOSITOR)
        .merge(create_common_router())
        .route("/compositor/video/rows.wasm", serve_file(&ROWS_MODULE))
}

/// Serves the modules that the pages share.
fn create_common_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    add_files(Router::new(), "common", &COMMON)
}

/// Serves `index.html` of `directory` at `page_paths`, and all its files under `/{prefix}/`.
fn create_page_router<S: Clone + Send + Sync + 'static>(
    page_paths: &[&str],
    prefix: &str,
    directory: &'static Dir,
) -> Router<S> {
    let index = directory.get_file("index.html").expect("each page has an index.html");
    let router = add_files(Router::new(), prefix, directory);
    page_paths.iter().fold(router, |router, path| router.route(path, serve_file(index)))
}

fn add_files<S: Clone + Send + Sync + 'static>(
    router: Router<S>,
    prefix: &str,
    directory: &'static Dir,
) -> Router<S> {
    directory.entries().iter().fold(router, |router, entry| match entry {
        DirEntry::Dir(subdirectory) => add_files(router, prefix, subdirectory),
        DirEntry::File(file) => {
            router.route(&format!("/{prefix}/{}", file.path().display()), serve_file(file))
        }
    })
}

fn serve_file<S: Clone + Send + Sync + 'static>(file: &'static File) -> MethodRouter<S> {
    let content_type = mime_guess::from_path(file.path()).first_raw();
    let headers = [
        (header::CONTENT_TYPE, content_type.unwrap_or("application/octet-stream")),
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        // A page's URL may contain a token.
        (header::REFERRER_POLICY, "strict-origin"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    get((headers, file.contents()))
}
