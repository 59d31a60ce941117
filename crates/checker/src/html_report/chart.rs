//! A line chart as inline SVG.

use std::error::Error;
use std::ops::Range;

use plotters::prelude::*;

pub struct Series {
    /// Empty for a series without a legend entry.
    pub label: &'static str,
    pub color: RGBColor,
    pub points: Vec<(f64, f64)>,
}

pub struct Chart {
    pub size: (u32, u32),
    pub x_range: Range<f64>,
    pub y_range: Range<f64>,
    pub format_x: fn(&f64) -> String,
    pub series: Vec<Series>,
}

impl Chart {
    pub fn render_svg(&self) -> String {
        let mut svg = String::new();
        self.draw_chart(&mut svg).expect("drawing into a String does not fail");
        svg
    }

    fn draw_chart(&self, svg: &mut String) -> Result<(), Box<dyn Error>> {
        let area = SVGBackend::with_string(svg, self.size).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(6)
            .margin_right(24)
            .x_label_area_size(24)
            .y_label_area_size(40)
            .build_cartesian_2d(self.x_range.clone(), self.y_range.clone())?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .x_labels(6)
            .y_labels(6)
            .label_style(("sans-serif", 15))
            .x_label_formatter(&self.format_x)
            .y_label_formatter(&|value| (*value as f32).to_string())
            .draw()?;
        for series in &self.series {
            let style = series.color.stroke_width(1);
            let line = chart.draw_series(LineSeries::new(series.points.iter().copied(), style))?;
            if !series.label.is_empty() {
                line.label(series.label)
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
            }
        }
        if self.series.iter().any(|series| !series.label.is_empty()) {
            chart
                .configure_series_labels()
                .position(SeriesLabelPosition::UpperLeft)
                .label_font(("sans-serif", 15))
                .background_style(WHITE.mix(0.85))
                .draw()?;
        }
        Ok(area.present()?)
    }
}
