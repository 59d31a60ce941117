mod mapping;
mod timing;
mod video;
