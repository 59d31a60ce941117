mod known_issues;
mod mapping;
mod timing;
mod video;
