mod lateness;
mod mapping;
mod timing;
mod video;
