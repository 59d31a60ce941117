;; The row operations of image-converter.js. Each works on 16 bytes at a time, and may read and
;; write up to 64 bytes beyond its row. The build assembles this file into rows.wasm.
(module
  (memory (export "memory") 1)

  ;; Writes top + (bottom - top) * weight / 32768 for each of `count` samples.
  (func (export "blendRows")
    (param $output i32) (param $top i32) (param $bottom i32) (param $weight i32) (param $count i32)
    (local $index i32) (local $weights v128) (local $upper v128) (local $lower v128)
    (local.set $weights (i16x8.splat (local.get $weight)))
    (loop $samples
      (local.set $upper (v128.load (i32.add (local.get $top) (local.get $index))))
      (local.set $lower (v128.load (i32.add (local.get $bottom) (local.get $index))))
      (v128.store (i32.add (local.get $output) (local.get $index))
        (i8x16.narrow_i16x8_u
          (i16x8.add (i16x8.extend_low_i8x16_u (local.get $upper))
            (i16x8.q15mulr_sat_s (local.get $weights)
              (i16x8.sub (i16x8.extend_low_i8x16_u (local.get $lower))
                (i16x8.extend_low_i8x16_u (local.get $upper)))))
          (i16x8.add (i16x8.extend_high_i8x16_u (local.get $upper))
            (i16x8.q15mulr_sat_s (local.get $weights)
              (i16x8.sub (i16x8.extend_high_i8x16_u (local.get $lower))
                (i16x8.extend_high_i8x16_u (local.get $upper)))))))
      (br_if $samples
        (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 16))) (local.get $count)))))

  ;; Writes `count` samples. Each blends the two adjacent bytes at one of the 32-bit `addresses`, by
  ;; one of the 16-bit `weights`.
  (func (export "resampleRow")
    (param $output i32) (param $addresses i32) (param $weights i32) (param $count i32)
    (local $end i32) (local $pairs v128) (local $left v128)
    (local.set $end (i32.add (local.get $output) (local.get $count)))
    (loop $samples
      (local.set $pairs (v128.load32_zero (i32.load (local.get $addresses))))
      (local.set $pairs (v128.load16_lane 1 (i32.load offset=4 (local.get $addresses)) (local.get $pairs)))
      (local.set $pairs (v128.load16_lane 2 (i32.load offset=8 (local.get $addresses)) (local.get $pairs)))
      (local.set $pairs (v128.load16_lane 3 (i32.load offset=12 (local.get $addresses)) (local.get $pairs)))
      (local.set $pairs (v128.load16_lane 4 (i32.load offset=16 (local.get $addresses)) (local.get $pairs)))
      (local.set $pairs (v128.load16_lane 5 (i32.load offset=20 (local.get $addresses)) (local.get $pairs)))
      (local.set $pairs (v128.load16_lane 6 (i32.load offset=24 (local.get $addresses)) (local.get $pairs)))
      (local.set $pairs (v128.load16_lane 7 (i32.load offset=28 (local.get $addresses)) (local.get $pairs)))
      (local.set $left (v128.and (local.get $pairs) (i16x8.splat (i32.const 255))))
      (local.set $left
        (i16x8.add (local.get $left)
          (i16x8.q15mulr_sat_s (v128.load (local.get $weights))
            (i16x8.sub (i16x8.shr_u (local.get $pairs) (i32.const 8)) (local.get $left)))))
      (v128.store64_lane 0 (local.get $output) (i8x16.narrow_i16x8_u (local.get $left) (local.get $left)))
      (local.set $addresses (i32.add (local.get $addresses) (i32.const 32)))
      (local.set $weights (i32.add (local.get $weights) (i32.const 16)))
      (br_if $samples
        (i32.lt_u (local.tee $output (i32.add (local.get $output) (i32.const 8))) (local.get $end)))))

  ;; Writes `count` opaque RGBA pixels, from one chroma sample for every two.
  ;;
  ;; Levels have 6 fractional bits. `factors` holds six 16-bit values: the luma factor times 2^14, the
  ;; level to add to luma, and the factors of Cr to red, Cb to green, Cr to green and Cb to blue,
  ;; each times 2^13.
  (func (export "convertRow")
    (param $output i32) (param $luma i32) (param $cb i32) (param $cr i32) (param $factors i32)
    (param $count i32)
    (local $end i32) (local $even v128) (local $odd v128) (local $blueChroma v128)
    (local $redChroma v128) (local $term v128) (local $red v128) (local $green v128)
    (local $blue v128) (local $redGreen v128) (local $blueAlpha v128)
    (local.set $end (i32.add (local.get $luma) (local.get $count)))
    (loop $pixels
      (local.set $odd (v128.load (local.get $luma)))
      (local.set $even
        (i16x8.add (v128.load16_splat offset=2 (local.get $factors))
          (i16x8.q15mulr_sat_s (v128.load16_splat (local.get $factors))
            (i16x8.shr_u (i16x8.shl (local.get $odd) (i32.const 8)) (i32.const 1)))))
      (local.set $odd
        (i16x8.add (v128.load16_splat offset=2 (local.get $factors))
          (i16x8.q15mulr_sat_s (v128.load16_splat (local.get $factors))
            (i16x8.shl (i16x8.shr_u (local.get $odd) (i32.const 8)) (i32.const 7)))))
      (local.set $blueChroma
        (v128.xor (i16x8.shl (v128.load8x8_u (local.get $cb)) (i32.const 8)) (i16x8.splat (i32.const 0x8000))))
      (local.set $redChroma
        (v128.xor (i16x8.shl (v128.load8x8_u (local.get $cr)) (i32.const 8)) (i16x8.splat (i32.const 0x8000))))

      ;; Each channel gets the 8 even pixels, then the 8 odd ones.
      (local.set $term (i16x8.q15mulr_sat_s (local.get $redChroma) (v128.load16_splat offset=4 (local.get $factors))))
      (local.set $red
        (i8x16.narrow_i16x8_u
          (i16x8.shr_s (i16x8.add_sat_s (local.get $even) (local.get $term)) (i32.const 6))
          (i16x8.shr_s (i16x8.add_sat_s (local.get $odd) (local.get $term)) (i32.const 6))))
      (local.set $term
        (i16x8.add
          (i16x8.q15mulr_sat_s (local.get $blueChroma) (v128.load16_splat offset=6 (local.get $factors)))
          (i16x8.q15mulr_sat_s (local.get $redChroma) (v128.load16_splat offset=8 (local.get $factors)))))
      (local.set $green
        (i8x16.narrow_i16x8_u
          (i16x8.shr_s (i16x8.add_sat_s (local.get $even) (local.get $term)) (i32.const 6))
          (i16x8.shr_s (i16x8.add_sat_s (local.get $odd) (local.get $term)) (i32.const 6))))
      (local.set $term (i16x8.q15mulr_sat_s (local.get $blueChroma) (v128.load16_splat offset=10 (local.get $factors))))
      (local.set $blue
        (i8x16.narrow_i16x8_u
          (i16x8.shr_s (i16x8.add_sat_s (local.get $even) (local.get $term)) (i32.const 6))
          (i16x8.shr_s (i16x8.add_sat_s (local.get $odd) (local.get $term)) (i32.const 6))))

      ;; Pairs of red and green for the even and the odd pixels, then for pixels 0 to 7 and 8 to 15.
      (local.set $even (i8x16.shuffle 0 16 1 17 2 18 3 19 4 20 5 21 6 22 7 23 (local.get $red) (local.get $green)))
      (local.set $odd (i8x16.shuffle 8 24 9 25 10 26 11 27 12 28 13 29 14 30 15 31 (local.get $red) (local.get $green)))
      (local.set $blue (i8x16.shuffle 0 8 1 9 2 10 3 11 4 12 5 13 6 14 7 15 (local.get $blue) (local.get $blue)))
      (local.set $redGreen (i8x16.shuffle 0 1 16 17 2 3 18 19 4 5 20 21 6 7 22 23 (local.get $even) (local.get $odd)))
      (local.set $blueAlpha
        (i8x16.shuffle 0 16 1 17 2 18 3 19 4 20 5 21 6 22 7 23 (local.get $blue) (i8x16.splat (i32.const 255))))
      (v128.store (local.get $output)
        (i8x16.shuffle 0 1 16 17 2 3 18 19 4 5 20 21 6 7 22 23 (local.get $redGreen) (local.get $blueAlpha)))
      (v128.store offset=16 (local.get $output)
        (i8x16.shuffle 8 9 24 25 10 11 26 27 12 13 28 29 14 15 30 31 (local.get $redGreen) (local.get $blueAlpha)))
      (local.set $redGreen (i8x16.shuffle 8 9 24 25 10 11 26 27 12 13 28 29 14 15 30 31 (local.get $even) (local.get $odd)))
      (local.set $blueAlpha
        (i8x16.shuffle 8 24 9 25 10 26 11 27 12 28 13 29 14 30 15 31 (local.get $blue) (i8x16.splat (i32.const 255))))
      (v128.store offset=32 (local.get $output)
        (i8x16.shuffle 0 1 16 17 2 3 18 19 4 5 20 21 6 7 22 23 (local.get $redGreen) (local.get $blueAlpha)))
      (v128.store offset=48 (local.get $output)
        (i8x16.shuffle 8 9 24 25 10 11 26 27 12 13 28 29 14 15 30 31 (local.get $redGreen) (local.get $blueAlpha)))

      (local.set $output (i32.add (local.get $output) (i32.const 64)))
      (local.set $cb (i32.add (local.get $cb) (i32.const 8)))
      (local.set $cr (i32.add (local.get $cr) (i32.const 8)))
      (br_if $pixels
        (i32.lt_u (local.tee $luma (i32.add (local.get $luma) (i32.const 16))) (local.get $end)))))

  ;; Sets the alpha of `count` RGBA pixels to `slope` times their distance beyond `tolerance` from the
  ;; key color, in the CbCr plane of BT.709. Levels and distances run from 0 to 255.
  (func (export "keyPixels")
    (param $pixels i32) (param $count i32) (param $keyRed f32) (param $keyGreen f32)
    (param $keyBlue f32) (param $tolerance f32) (param $slope f32)
    (local $end i32) (local $colors v128) (local $byteMask v128) (local $red v128) (local $green v128)
    (local $blue v128) (local $cb v128) (local $cr v128) (local $alpha v128)
    (local.set $end (i32.add (local.get $pixels) (i32.shl (local.get $count) (i32.const 2))))
    (local.set $byteMask (i32x4.splat (i32.const 255)))
    (loop $groups
      (local.set $colors (v128.and (v128.load (local.get $pixels)) (i32x4.splat (i32.const 0xffffff))))
      (local.set $red
        (f32x4.sub (f32x4.convert_i32x4_s (v128.and (local.get $colors) (local.get $byteMask)))
          (f32x4.splat (local.get $keyRed))))
      (local.set $green
        (f32x4.sub
          (f32x4.convert_i32x4_s (v128.and (i32x4.shr_u (local.get $colors) (i32.const 8)) (local.get $byteMask)))
          (f32x4.splat (local.get $keyGreen))))
      (local.set $blue
        (f32x4.sub (f32x4.convert_i32x4_s (i32x4.shr_u (local.get $colors) (i32.const 16)))
          (f32x4.splat (local.get $keyBlue))))
      (local.set $cb
        (f32x4.add
          (f32x4.add
            (f32x4.mul (local.get $red) (f32x4.splat (f32.const -0.1146)))
            (f32x4.mul (local.get $green) (f32x4.splat (f32.const -0.3854))))
          (f32x4.mul (local.get $blue) (f32x4.splat (f32.const 0.5)))))
      (local.set $cr
        (f32x4.add
          (f32x4.add
            (f32x4.mul (local.get $red) (f32x4.splat (f32.const 0.5)))
            (f32x4.mul (local.get $green) (f32x4.splat (f32.const -0.4542))))
          (f32x4.mul (local.get $blue) (f32x4.splat (f32.const -0.0458)))))
      (local.set $alpha
        (f32x4.mul (f32x4.splat (local.get $slope))
          (f32x4.sub
            (f32x4.sqrt
              (f32x4.add (f32x4.mul (local.get $cb) (local.get $cb)) (f32x4.mul (local.get $cr) (local.get $cr))))
            (f32x4.splat (local.get $tolerance)))))
      (local.set $alpha
        (f32x4.pmin (f32x4.pmax (local.get $alpha) (f32x4.splat (f32.const 0))) (f32x4.splat (f32.const 255))))
      ;; Adding 2^23 leaves the rounded value in the low byte.
      (v128.store (local.get $pixels)
        (v128.or (local.get $colors)
          (i32x4.shl (f32x4.add (local.get $alpha) (f32x4.splat (f32.const 0x1p23))) (i32.const 24))))
      (br_if $groups
        (i32.lt_u (local.tee $pixels (i32.add (local.get $pixels) (i32.const 16))) (local.get $end))))))
