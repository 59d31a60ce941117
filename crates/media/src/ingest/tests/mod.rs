mod held_pictures;
mod lateness;
mod mapping;
mod timing;
mod video;
