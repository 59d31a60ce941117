"""Publishes test video and a tone with GStreamer's webrtcbin, whose certificate is RSA before 1.28.

Arguments: the WHIP URL, and the options of x264enc.
"""

import sys
import urllib.request

import gi

gi.require_versions({"Gst": "1.0", "GstSdp": "1.0", "GstWebRTC": "1.0"})
from gi.repository import GLib, Gst, GstSdp, GstWebRTC

url, encoder_options = sys.argv[1:]
Gst.init(None)
pipeline = Gst.parse_launch(f"""webrtcbin name=webrtc bundle-policy=max-bundle
    videotestsrc is-live=true pattern=ball ! video/x-raw,format=I420,width=320,height=180,framerate=25/1
    ! x264enc key-int-max=25 threads=1 bitrate=500 {encoder_options} ! rtph264pay pt=96 ! queue ! webrtc.
    audiotestsrc is-live=true ! opusenc ! rtpopuspay pt=111 ! queue ! webrtc.""")
webrtc = pipeline.get_by_name("webrtc")


def send_offer(promise):
    reply = promise.get_reply()
    offer = reply.get_value("offer")
    webrtc.emit("set-local-description", offer, None)
    request = urllib.request.Request(url, offer.sdp.as_text().encode(), {"Content-Type": "application/sdp"})
    _, message = GstSdp.SDPMessage.new_from_text(urllib.request.urlopen(request).read().decode())
    answer = GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, message)
    webrtc.emit("set-remote-description", answer, None)


webrtc.connect("on-negotiation-needed", lambda _: webrtc.emit("create-offer", None, Gst.Promise.new_with_change_func(send_offer)))
pipeline.set_state(Gst.State.PLAYING)
GLib.MainLoop().run()
