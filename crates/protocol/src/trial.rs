macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<Option<f64>> =
            std::sync::LazyLock::new(|| std::env::var($name).ok()?.parse().ok());
        VALUE.unwrap_or($default as f64)
    }};
}
