var K=window.ManagedMediaSource??window.MediaSource,w=class{#e;#n;#t;#o=new AbortController;#i=[];#r=[];#s;#d;#l=!1;#f=!1;static isSupported(e){return K?.isTypeSupported(e)??!1}constructor(e,t,n){this.#e=e,this.#s=t,this.#t=n,this.#n=new K;let s={once:!0,signal:this.#o.signal};this.#n.addEventListener("sourceopen",()=>this.#c(),s),e.disableRemotePlayback=!0,e.src=URL.createObjectURL(this.#n)}isCompatible(e){let t=n=>`${n.split("/")[0]} ${n.includes(",")}`;return t(e)===t(this.#s)}get isStarted(){return this.#f}startAt(e){this.#f=!0,this.#e.currentTime=e,this.#h()}appendFragment(e){e.init&&(e.hasNewInit&&this.#l&&this.#i.push({mimeType:e.mimeType}),(e.hasNewInit||!this.#l)&&this.#i.push(e.init),this.#l=!0,this.#r.push(e.startSeconds+2)),this.#i.push(e.data),this.#h()}endStream(){this.#i.push("end"),this.#h()}detach(){this.#o.abort(),URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}#c(){this.#d=this.#n.addSourceBuffer(this.#s),this.#n.setLiveSeekableRange(0,1e9),this.#d.timestampOffset=2;let e={signal:this.#o.signal};this.#d.addEventListener("updateend",()=>this.#h(),e),this.#e.addEventListener("error",()=>this.#g(this.#e.error?.message),e),this.#h()}#h(){let e=this.#d;if(!(!this.#f||!e||e.updating))try{if(this.#p(e))return;for(;!e.updating&&this.#i.length>0;){let t=this.#i.shift();t instanceof Uint8Array?e.appendBuffer(t):t!=="end"?e.changeType(t.mimeType):this.#n.readyState==="open"&&this.#n.endOfStream()}}catch(t){this.#g(t)}}#g(e){console.warn("gust-player: cannot play media:",e),this.#t()}#p(e){let[,t]=this.#r;return t===void 0||t>this.#e.currentTime-10||e.buffered.length===0?!1:(this.#r.shift(),e.remove(0,t-.25),e.updating)}};var P=class{#e=.35;#n;#t=1;get targetSeconds(){return this.#e}handleUnderrun(){this.#e=Math.min(this.#e*1.6,2.5)}handleSeek(){this.#n=void 0}updateRate(e,t){let n=Math.exp(-t/120);this.#e=Math.max(this.#e*n,.35);let s=1-Math.exp(-t/.5);this.#n??=e,this.#n+=s*(e-this.#n);let i=this.#n/this.#e-1;return i>1?this.#t=1.3:i>.3?this.#t=1.1:i<-.3?this.#t=.9:Math.sign(i)!==Math.sign(this.#t-1)&&(this.#t=1),this.#t}};var fe=1,pe=.5,me=650,ge=3e3,_e=.15,D=.5,be=.05,ye=12,q=1500,C=class{isFollowingEdge=!0;#e;#n;#t=new P;#o=new AbortController;#i=0;#r;#s=[];#d={seconds:0,timeMs:-1/0};#l=!1;#f=!0;#c=!1;#h;#g=0;#p;#m=0;#_=0;constructor(e,t){this.#e=e,this.#n=t;let n=(s,i)=>e.addEventListener(s,i,{signal:this.#o.signal});n("pause",()=>this.#l||=!e.ended&&!this.#y),n("play",()=>this.#l=!1),n("playing",()=>this.#c=!0),n("waiting",()=>{this.#c&&!e.seeking&&this.#t.handleUnderrun()}),n("seeked",()=>{this.#_=(performance.now()-this.#m)/1e3}),this.#E()}get isPaused(){return this.#l}get hasPlayed(){return this.#c}get isAdvancing(){let e=performance.now()-this.#d.timeMs<q;return this.#c&&e&&!this.#e.ended}get isAudioOnly(){return this.#c&&!this.#f}get isBufferFull(){let e=this.#s.at(-1)?.endSeconds??0;return!!this.#r?.isStarted&&e-this.#e.currentTime>ye}get targetBufferSeconds(){return this.#t.targetSeconds}get#y(){return document.hidden&&this.#e.muted}pushFragment(e){if(this.#r?.isCompatible(e.mimeType)===!1&&this.discardMedia(),!this.#r&&!e.init)return;this.#r??=new w(this.#e,e.mimeType,()=>this.discardMedia()),this.#f=e.mimeType.startsWith("video/");let t={...e};t.data=t.init=void 0,t.startSeconds+=2,t.endSeconds+=2,this.#s.push(t),e.backlogMs<=me||!this.isFollowingEdge?this.#h=void 0:this.#h??=performance.now()+ge,this.#r.appendFragment(e)}endStream(){this.#r?.endStream()}discardMedia(){this.#r?.detach(),this.#r=void 0,this.#s=[],this.#c=!1}close(){this.discardMedia(),this.#o.abort(),this.#e.cancelVideoFrameCallback(this.#i)}setPaused(e){this.#l=e,e&&this.#e.pause()}updatePosition(){let e=this.#e,t=performance.now(),n=(t-this.#g)/1e3;this.#g=t,e.currentTime!==this.#d.seconds&&(this.#d={seconds:e.currentTime,timeMs:t});let i=(this.#s.find(({endSeconds:o})=>o>e.currentTime)?.hasVideo??this.#f)&&!document.hidden;this.#c&&!i&&!e.seeking&&this.#M(e.currentTime),this.#u(),!(t<(this.#h??0)&&!this.isBufferFull)&&(this.#r?.isStarted===!1&&this.#w(this.#r),!(e.buffered.length===0||this.#l)&&(this.isFollowingEdge?e.seeking||this.#v(n):e.playbackRate=1,this.#a(),e.paused&&!e.ended&&this.#b()))}#w(e){for(;this.#s[1]?.isPreroll;)this.#s.shift();let[t]=this.#s;t?.isPreroll&&(t.gap=void 0);let n=t?.startSeconds??0,i=(this.#s.at(-1)?.endSeconds??0)-this.#t.targetSeconds,o=this.isFollowingEdge&&i>n;this.#m=performance.now(),this.#t.handleSeek(),e.startAt(o?i+_e:n)}async#b(){try{await this.#e.play()}catch(e){if(!(e instanceof DOMException&&e.name==="NotAllowedError"))return;this.#l=this.#e.muted,this.#e.muted=!0,this.#l||await this.#b()}}#v(e){let{buffered:t,currentTime:n}=this.#e,s=this.#s.at(-1)?.endSeconds??0,i=Math.min(t.end(t.length-1),s)-n,o=i-this.#t.targetSeconds,d=fe+this.#_;if(o>d){let l=this.#S(n,n+o);this.#c&&l>pe&&this.#n.handleGap({seconds:l,reason:"late"}),this.#T(n+o)}else this.#e.playbackRate=this.#t.updateRate(i,e)}#S(e,t){return this.#s.map(({startSeconds:s,endSeconds:i})=>Math.min(i,t)-Math.max(s,e)).reduce((s,i)=>s+Math.max(i,0),0)}#u(){let{buffered:e,currentTime:t,readyState:n,seeking:s}=this.#e;if(n>=HTMLMediaElement.HAVE_FUTURE_DATA||s||e.length===0)return;let i=this.#s.find(({gap:l,hasNewInit:h,startSeconds:b})=>(!!l||h)&&b>t);if(!i||!this.isFollowingEdge||!this.#c||this.#l)return;let o=i.startSeconds+be;i.startSeconds<t+D&&o<e.end(e.length-1)&&this.#T(o)}#a(){let{buffered:e,currentTime:t,readyState:n}=this.#e,s=this.#p;if(this.#p=void 0,!(n>=HTMLMediaElement.HAVE_FUTURE_DATA))for(let i=0;i<e.length;i++){if(e.start(i)>t)return this.#T(e.start(i)+.001);if(!(e.end(i)<=t+D)){this.#p=s??performance.now(),performance.now()-this.#p>q&&!this.#e.seeking&&this.#T(t+D/2);return}}}#T(e){this.#m=performance.now(),this.#t.handleSeek(),this.#e.currentTime=e}#E(){this.#i=this.#e.requestVideoFrameCallback((e,{mediaTime:t})=>{this.#E(),this.#M(t)})}#M(e){let t=this.#s;for(;t[0]&&(t[0].gap&&this.#n.handleGap(t[0].gap),t[0].gap=void 0,!(!t[1]||t[1].startSeconds>e));)t.shift();t[0]&&this.#n.handleDisplayed(t[0].captureTimeMs)}};var T=class{__destroy_into_raw(){let e=this.__wbg_ptr;return this.__wbg_ptr=0,Y.unregister(this),e}free(){let e=this.__destroy_into_raw();a.__wbg_browserviewer_free(e,0)}getStatus(){let e=a.browserviewer_getStatus(this.__wbg_ptr);if(e[2])throw u(e[1]);return u(e[0])}handleClose(e,t){a.browserviewer_handleClose(this.__wbg_ptr,e,t)}handleDisplayed(e){a.browserviewer_handleDisplayed(this.__wbg_ptr,e)}handleMessage(e,t){let n=+e,s=U(t,a.__wbindgen_malloc),i=c;a.browserviewer_handleMessage(this.__wbg_ptr,n,s,i)}handleOpen(e){a.browserviewer_handleOpen(this.__wbg_ptr,e)}handleTimeout(){a.browserviewer_handleTimeout(this.__wbg_ptr)}get link(){let e,t;try{let n=a.browserviewer_link(this.__wbg_ptr);return e=n[0],t=n[1],_(n[0],n[1])}finally{a.__wbindgen_free(e,t,1)}}constructor(e,t,n,s){let i,o,d,l,h,b,y,g;try{i=f(e,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c,d=L(t)?0:f(t,a.__wbindgen_malloc,a.__wbindgen_realloc),l=c,h=U(n,a.__wbindgen_malloc),b=c,y=Se(s,a.__wbindgen_malloc),g=c}catch(ue){throw y&&(a.__externref_drop_slice(y,g),a.__wbindgen_free(y,g*4,4)),h&&a.__wbindgen_free(h,b*1,1),d&&a.__wbindgen_free(d,l*1,1),i&&a.__wbindgen_free(i,o*1,1),ue}let E=a.browserviewer_new(i,o,d,l,h,b,y,g);if(E[2])throw u(E[1]);return this.__wbg_ptr=E[0],Y.register(this,this.__wbg_ptr,this),this}pollOutput(){let e=a.browserviewer_pollOutput(this.__wbg_ptr);if(e[2])throw u(e[1]);return u(e[0])}removeAudio(){a.browserviewer_removeAudio(this.__wbg_ptr)}seekTo(e,t){let n=a.browserviewer_seekTo(this.__wbg_ptr,e,t);if(n[1])throw u(n[0])}selectRendition(e,t){let n,s,i,o;try{n=f(e,a.__wbindgen_malloc,a.__wbindgen_realloc),s=c,i=L(t)?0:f(t,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c}catch(d){throw i&&a.__wbindgen_free(i,o*1,1),n&&a.__wbindgen_free(n,s*1,1),d}a.browserviewer_selectRendition(this.__wbg_ptr,n,s,i,o)}setPaused(e){a.browserviewer_setPaused(this.__wbg_ptr,e)}watchChannel(e){let t=f(e,a.__wbindgen_malloc,a.__wbindgen_realloc),n=c,s=a.browserviewer_watchChannel(this.__wbg_ptr,t,n);if(s[1])throw u(s[0])}};Symbol.dispose&&(T.prototype[Symbol.dispose]=T.prototype.free);function Z(r){let e,t;try{let i=f(r,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c,d=a.normalizeLink(i,o);var n=d[0],s=d[1];if(d[3])throw n=0,s=0,u(d[2]);return e=n,t=s,_(n,s)}finally{a.__wbindgen_free(e,t,1)}}function Q(r){let e=U(r,a.__wbindgen_malloc),t=c,n=a.verifyFile(e,t);if(n[2])throw u(n[1]);return u(n[0])}function we(){return{__proto__:null,"./gust_wasm_bg.js":{__proto__:null,__wbg_Error_02b8ce375795f720:function(e,t){return Error(_(e,t))},__wbg_String_8564e559799eccda:function(e,t){let n=String(t),s=f(n,a.__wbindgen_malloc,a.__wbindgen_realloc),i=c;p().setInt32((e>>>0)+4,i,!0),p().setInt32((e>>>0)+0,s,!0)},__wbg___wbindgen_string_get_034cf9622094c65b:function(e,t){let n=t,s=typeof n=="string"?n:void 0;var i=L(s)?0:f(s,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c;p().setInt32((e>>>0)+4,o,!0),p().setInt32((e>>>0)+0,i,!0)},__wbg___wbindgen_throw_5fdf39e2e70b75b3:function(e,t){throw new Error(_(e,t))},__wbg_from_f741e2e8467abdf2:function(e){return Array.from(e)},__wbg_getItem_abf1b245fdb46593:function(){return J(function(e,t,n){let s=localStorage.getItem(_(t,n));var i=L(s)?0:f(s,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c;p().setInt32((e>>>0)+4,o,!0),p().setInt32((e>>>0)+0,i,!0)},arguments)},__wbg_new_5171a2fe04949f0c:function(e){return new Uint8Array(e)},__wbg_new_5c129466051b228f:function(){return new Object},__wbg_new_60348465cee0d6ac:function(){return new Array},__wbg_now_7fcb5ee350f9712c:function(){return Date.now()},__wbg_now_a5a2373c50191336:function(){return performance.now()},__wbg_setItem_81d6b6f1c396357f:function(){return J(function(e,t,n,s){localStorage.setItem(_(e,t),_(n,s))},arguments)},__wbg_set_8d34fee8070a4c9f:function(e,t,n){e[t>>>0]=n},__wbg_set_e4b9a833d288759a:function(e,t,n){e[t]=n},__wbg_static_accessor_USER_AGENT_8a7da17a44944a12:function(e){let t=navigator.userAgent,n=f(t,a.__wbindgen_malloc,a.__wbindgen_realloc),s=c;p().setInt32((e>>>0)+4,s,!0),p().setInt32((e>>>0)+0,n,!0)},__wbindgen_generic_0000000000000001:function(e){return e},__wbindgen_generic_0000000000000002:function(e,t){return ve(e,t)},__wbindgen_generic_0000000000000003:function(e,t){return _(e,t)},__wbindgen_generic_0000000000000004:function(e){return BigInt.asUintN(64,e)},__wbindgen_init_externref_table:function(){let e=a.__wbindgen_externrefs;e.set(0,void 0),e.set(1024,void 0),e.set(1025,null),e.set(1026,!0),e.set(1027,!1)}}}}var Y=typeof FinalizationRegistry>"u"?{register:()=>{},unregister:()=>{}}:new FinalizationRegistry(r=>a.__wbg_browserviewer_free(r,1));function ee(r){let e=a.__externref_table_alloc();return a.__wbindgen_externrefs.set(e,r),e}function ve(r,e){return r=r>>>0,S().subarray(r/1,r/1+e)}var v=null;function p(){return(v===null||v.buffer.detached===!0||v.buffer.detached===void 0&&v.buffer!==a.memory.buffer)&&(v=new DataView(a.memory.buffer)),v}function _(r,e){if(r=r>>>0,e<=12){let t=S(),n=r+e,s="",i=r;for(;i+4<=n;i+=4){let o=t[i],d=t[i+1],l=t[i+2],h=t[i+3];if((o|d|l|h)>127)break;s+=String.fromCharCode(o,d,l,h)}for(;i<n&&!(t[i]>127);i++)s+=String.fromCharCode(t[i]);if(i===n)return s}return Ee(S().subarray(r,r+e))}var k=null;function S(){return(k===null||k.byteLength===0)&&(k=new Uint8Array(a.memory.buffer)),k}function J(r,e){try{return r.apply(this,e)}catch(t){let n=ee(t);return a.__wbindgen_exn_store(n),null}}function L(r){return r==null}function U(r,e){let t=e(r.length*1,1)>>>0;return S().set(r,t/1),c=r.length,t}function Se(r,e){let t=e(r.length*4,4)>>>0;for(let n=0;n<r.length;n++){let s=ee(r[n]);p().setUint32(t+4*n,s,!0)}return c=r.length,t}function f(r,e,t){if(t===void 0){let d=x.encode(r),l=e(d.length,1)>>>0;return S().subarray(l,l+d.length).set(d),c=d.length,l}let n=r.length,s=e(n,1)>>>0,i=S(),o=0;for(;o<n;o++){let d=r.charCodeAt(o);if(d>127)break;i[s+o]=d}if(o!==n){o!==0&&(r=r.slice(o)),s=t(s,n,n=o+r.length*3,1)>>>0;let d=S().subarray(s+o,s+n),l=x.encodeInto(r,d);o+=l.written,s=t(s,n,o,1)>>>0}return c=o,s}function u(r){let e=a.__wbindgen_externrefs.get(r);return a.__externref_table_dealloc(r),e}var O=new TextDecoder("utf-8",{ignoreBOM:!0});O.decode();var Te=2146435072,B=0;function Ee(r){return B+=r.length,B>=Te&&(O=new TextDecoder("utf-8",{ignoreBOM:!0}),O.decode(),B=r.length),O.decode(r)}var x=new TextEncoder;"encodeInto"in x||(x.encodeInto=function(r,e){let t=x.encode(r);return e.set(t),{read:r.length,written:t.length}});var c=0,Me,ke,a;function xe(r,e){return ke=r,a=r.exports,Me=e,v=null,k=null,a.__wbindgen_start(),a}async function Ae(r,e){if(typeof Response=="function"&&r instanceof Response){if(!r.ok)throw new Error(`failed to fetch Wasm: ${r.status} ${r.statusText} fetching '${r.url}'`);if(typeof WebAssembly.instantiateStreaming=="function")try{return await WebAssembly.instantiateStreaming(r,e)}catch(s){if(t(r.type)&&r.headers.get("Content-Type")!=="application/wasm")console.warn("`WebAssembly.instantiateStreaming` failed because your server does not serve Wasm with `application/wasm` MIME type. Falling back to `WebAssembly.instantiate` which is slower. Original error:\n",s);else throw s}let n=await r.arrayBuffer();return await WebAssembly.instantiate(n,e)}else{let n=await WebAssembly.instantiate(r,e);return n instanceof WebAssembly.Instance?{instance:n,module:r}:n}function t(n){switch(n){case"basic":case"cors":case"default":return!0}return!1}}var M;async function te(r){return a!==void 0?a:(M===void 0&&(M=Re(r),M.catch(()=>{M=void 0})),M)}async function Re(r){r!==void 0&&(Object.getPrototypeOf(r)===Object.prototype?{module_or_path:r}=r:console.warn("using deprecated parameters for the initialization function; pass a single object instead")),r===void 0&&(r=new URL("gust_wasm_bg.wasm",import.meta.url));let e=we();(typeof r=="string"||typeof Request=="function"&&r instanceof Request||typeof URL=="function"&&r instanceof URL)&&(r=fetch(r));let{instance:t,module:n}=await Ae(await r,e);return xe(t,n)}var m=class extends Error{constructor(t,n){super(n instanceof Error?n.message:String(n));this.reason=t}reason};var Ce=1<<20,V;function H(){return V??=Oe().catch(r=>{throw V=void 0,new m("load_failed",r)}),V}async function Oe(){let r=await fetch(new URL("gust-player.wasm",import.meta.url));if(!r.ok)throw new Error(`gust-player.wasm has HTTP status ${r.status}`);let e=r.body.pipeThrough(new DecompressionStream("gzip")),t={"Content-Type":"application/wasm"};return te({module_or_path:new Response(e,{headers:t})})}function ne(r){return G("invalid_link",()=>Z(r))}function ie(r){return G("invalid_file",()=>Q(r))}function G(r,e){try{return e()}catch(t){throw new m(r,t)}}var N=class{#e;#n;#t=new Map;#o=!1;constructor(e,t){let n=crypto.getRandomValues(new Uint8Array(32));this.#e=G("invalid_link",()=>new T(e.link,e.onlyRelay,n,e.seedLists)),this.#n=t}get link(){return this.#e.link}getStatus(){return this.#e.getStatus()}updateViewer(e){e?.(this.#e),this.#e.handleTimeout();for(let t;!this.#o&&(t=this.#e.pollOutput());)t.kind==="connect"?this.#i(t.connection,t.url,t.protocol):t.kind==="send"?this.#r(t.connection,t.frame):t.kind==="close"?this.#s(t.connection):this.#n(t)}close(){this.#o=!0;for(let e of this.#t.keys())this.#s(e)}#i(e,t,n){let s;try{s=new WebSocket(t,n)}catch{this.#e.handleClose(e,!1);return}let i={socket:s,pendingFrames:[]};this.#t.set(e,i),s.binaryType="arraybuffer",s.onopen=()=>{i.pendingFrames?.forEach(o=>s.send(o)),i.pendingFrames=void 0,this.updateViewer(o=>o.handleOpen(e))},s.onmessage=({data:o})=>{let d=o instanceof ArrayBuffer?new Uint8Array(o):new Uint8Array;this.updateViewer(l=>l.handleMessage(e,d.subarray(0,Ce)))},s.onclose=()=>{this.#t.delete(e),this.updateViewer(o=>o.handleClose(e,!i.pendingFrames))}}#r(e,t){let n=this.#t.get(e);n?.pendingFrames?n.pendingFrames.push(t):n?.socket.send(t)}#s(e){let t=this.#t.get(e)?.socket;t&&(this.#t.delete(e),t.onopen=t.onmessage=t.onclose=null,t.close())}};var Le={idle:["Idle","No channel is selected."],starting:["Starting"],live:["Verified live"],rewind:["Verified replay"],file:["Verified recording"],paused:["Paused"],stalled:["Stalled","No verified video is arriving. Playback resumes automatically."],ended:["Ended","The streamer ended this broadcast."],revoked:["Key revoked","The streamer revoked the key that signed this video. Playback resumes with a new key."],compromised:["Compromised","Two conflicting streams were signed with this channel's keys. Nothing plays until the streamer revokes them."],error:["Cannot play","The player failed."]},Ne={not_live_yet:["Not live yet","Playback starts when the streamer goes live."],streamer_offline:["Streamer offline","The stream stopped without being ended. Playback resumes if it returns."],encoder_stopped:["No video","The streamer is connected, but their encoder is sending nothing."],retired:["Channel retired","The streamer closed this channel permanently."],not_admitted:["Channel not admitted","This network does not carry the channel. Check the link."],relays_busy:["Relays busy","The relays are full. The player keeps trying."],unreachable:["No connection","No relay is reachable. Check your connection, and that the link is complete."],slow_connection:["Connection too slow","The stream needs more bandwidth than your connection delivers."],delayed:["Stalled","The video is arriving too late to be proven live."],awaiting_keyframe:["Waiting for a picture","Playback starts at the stream's next keyframe."],wrong_clock:["Wrong clock","This device's clock differs from the network's. Correct it to watch."],not_video:["Not browser video","This channel carries a byte stream, not video from an encoder. Play it with gust watch."],unsupported_codec:["Cannot play","This browser cannot decode the video. Try another browser."],invalid_link:["Invalid link","The link is incomplete or mistyped. Copy all of it again."],invalid_file:["Not verified","This file could not be proven authentic."],load_failed:["Cannot play","The player could not be downloaded. Check your connection."]},Fe={late:"skipped to return to live",encoder:"while the encoder was disconnected",restart:"between two broadcasts",revoked:"signed by a revoked key"};function W({state:r,reason:e}){return(e&&Ne[e])??Le[r]}function se(r,e){return`Gap: ${r<1?"under 1":Math.round(r)} s ${Fe[e]??"missing"}`}function re({state:r,delayMs:e}){return e===void 0?"":r==="live"?`${(e/1e3).toFixed(1)} s delay`:r==="rewind"?`${j(e/1e3)} behind`:""}function j(r){let e=Math.floor(r),[t,n]=[Math.floor(e/3600),Math.floor(e/60)%60],s=i=>String(i).padStart(2,"0");return`${t?`${t}:${s(n)}`:n}:${s(e%60)}`}var oe=3,Ie=2e3,De=5e3,A=class{#e;#n;#t;#o={startMs:performance.now()};#i={};#r;#s;#d;#l="auto";#f=[];#c=!1;#h=!1;constructor(e,t,n){this.#e=n,this.#n=new N(t,s=>this.#v(s)),this.#t=new C(e,{handleDisplayed:s=>{this.#s=s/1e3,this.#n.updateViewer(i=>i.handleDisplayed(s))},handleGap:({seconds:s,reason:i})=>this.#u(s,i)})}get link(){return this.#n.link}updateStatus(){let e=this.#t;this.#b(),this.#n.updateViewer(i=>{this.#c!==e.isBufferFull&&(this.#c=e.isBufferFull,i.setPaused(this.#c))});let t=this.#n.getStatus();t.state==="ended"&&!this.#h&&e.endStream(),this.#h=t.state==="ended",(!t.isSeeking||this.#h)&&e.updatePosition();let[n,s]=this.#g(t);return n==="ended"&&t.range?.hasEnded&&this.#m(void 0),{...this.#i,state:n,reason:s,warning:s==="unsupported_codec"?this.#r:void 0,channel:t.channel,name:t.name,title:t.title,renditions:t.renditions.filter(i=>!this.#f.includes(i)),rendition:t.rendition,selectedRendition:this.#l,delayMs:t.range?.hasEnded?void 0:t.lagMs,hasMedia:e.hasPlayed,isAudioOnly:e.isAudioOnly,isPaused:n==="paused",isRewound:this.#o.target!==void 0&&!t.range?.hasEnded,targetBufferSeconds:e.targetBufferSeconds,timeline:this.#p(t)}}setPaused(e){this.#t.setPaused(e),this.#b()}seekTo(e=1/0){let t=this.#n.getStatus(),n=this.#p(t),s=n!==void 0&&e<n.current,i=s||t.range?.hasEnded?0:oe;if(!n||e>=n.last-i)return this.#_(t.channel);let o=Math.min(n.current-(this.#s??1/0),oe);this.#y(Math.floor(Math.max(e-Math.max(o,0),n.first)),s)}replay(){let{range:e}=this.#n.getStatus();e&&this.#y(e.broadcastStart,!1)}selectRendition(e){this.#l=e;let t=this.#f.at(-1);this.#n.updateViewer(n=>n.selectRendition(e,t))}answerRaid(e){let t=this.#i.raidChannel;this.#i.raidChannel=void 0,!(!t||!e)&&(this.#i={},this.#r=void 0,this.#_(t),this.#e.handleNotice("Raid: you are now watching a different streamer"),this.#e.handleRaid())}close(){this.#t.close(),this.#n.close()}#g({state:e,reason:t}){if(t==="retired")return["revoked",t];for(let o of["compromised","revoked"])if(e===o||t===o&&!this.#t.hasPlayed)return[o];if(this.#r)return["error","unsupported_codec"];if(t==="not_video")return["error",t];if(this.#t.isPaused)return["paused"];let n=this.#o.target!==void 0;if(n&&this.#t.isAdvancing)return["rewind"];if(!n&&e==="live")return["live"];let s=performance.now()-this.#o.startMs<De;return n&&s&&!this.#t.hasPlayed?["starting"]:e==="ended"||t==="ended"&&!n?["ended"]:t!==void 0&&!["paused","ended","revoked"].includes(t)?["stalled",t]:[e==="starting"&&!n?"starting":"stalled"]}#p({range:e}){if(!e)return;let{first:t,last:n}=e,i=this.#o.target===void 0&&!this.#t.isPaused?n:this.#s??this.#o.target??n;return{first:t,last:n,current:Math.min(Math.max(i,t),n)}}#m(e){this.#o={target:e,startMs:performance.now()},this.#t.isFollowingEdge=e===void 0}#_(e){this.#w(void 0),this.#n.updateViewer(t=>t.watchChannel(e))}#y(e,t){this.#w(e),this.#n.updateViewer(n=>n.seekTo(e,t))}#w(e){this.#m(e),this.#s=this.#d=void 0,this.#h=!1,this.#t.discardMedia(),this.#t.setPaused(!1)}#b(){if(this.#t.isPaused)return void(this.#d??=performance.now());let e=performance.now()-(this.#d??1/0);this.#d=void 0,!(e<Ie||this.#o.target!==void 0)&&(this.#t.hasPlayed&&this.#u(e/1e3,"late"),this.#_(this.#n.getStatus().channel))}#v(e){switch(e.kind){case"fragment":return this.#S(e.fragment);case"renditions":return this.#f=e.types.filter(([,t])=>t.startsWith("video/")&&!ae(t)).map(([t])=>t),this.selectRendition(this.#l);case"flush":return this.#t.discardMedia();case"conflict":this.#i.proof=new Blob([e.proof],{type:"application/octet-stream"});return;case"rejected":this.#i.rejectedCount=(this.#i.rejectedCount??0)+1;return;case"raid":this.#i.raidChannel=e.channel,this.#o.target===void 0&&!this.#t.isPaused&&this.answerRaid(!0);return}}#S(e){let{mimeType:t}=e;if(this.#r=void 0,w.isSupported(t))return this.#t.pushFragment(e);ae(t)?e.init&&(this.#e.handleNotice("This browser cannot decode the stream's sound"),this.#n.updateViewer(n=>n.removeAudio())):this.#r=t}#u(e,t){this.#i.gapCount=(this.#i.gapCount??0)+1,this.#e.handleNotice(se(e,t))}};function ae(r){return w.isSupported(r.replace(/,[^"]*/,""))}var Be=512<<20,R=class{#e;#n;static async readFile(e){if(e.size>Be)throw new m("invalid_file","it exceeds 512 MiB; check it with `gust verify`");return new Uint8Array(await e.arrayBuffer())}constructor(e,t){let{channel:n,firstSequence:s,omissionCount:i,movie:o}=ie(t),d=`Recorded ${new Date(s*1e3).toLocaleString()}. Later revocations are not checked`;this.#n={channel:n,title:d,gapCount:i},this.#e=e,e.src=URL.createObjectURL(new Blob([o],{type:"video/mp4"})),e.playbackRate=1,this.setPaused(!1)}updateStatus(){let{currentTime:e,duration:t,error:n,paused:s,readyState:i,videoWidth:o}=this.#e;return n?{...this.#n,state:"error",reason:"unsupported_codec",warning:n.message}:{...this.#n,state:"file",isPaused:s,hasMedia:i>0,isAudioOnly:i>0&&o===0,timeline:t?{first:0,current:e,last:t}:void 0}}setPaused(e){e?this.#e.pause():this.#e.play().catch(()=>{})}seekTo(e=this.#e.duration||0){this.#e.currentTime=e}replay(){this.seekTo(0),this.setPaused(!1)}close(){URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}};async function de(r){let e=new URLSearchParams(r.split("?").slice(1).join("?")).getAll("seed"),t=new Set([new URL("seeds.txt",import.meta.url).href,...e.filter(i=>/^https?:/i.test(i)).slice(0,8)]),n=new AbortController;return setTimeout(()=>n.abort(),1500),(await Promise.allSettled([...t].map(async i=>{let o=await fetch(i,{signal:n.signal,credentials:"omit"});if(!o.ok)return"";let d=await o.text();return setTimeout(()=>n.abort(),250),d.slice(0,1048576)}))).flatMap(i=>i.status==="fulfilled"?[i.value]:[])}var le=`:host {
  --tone: #a3b0c2;
  --muted: #94a1b3;
  container-type: inline-size;
  /* The width in a flex row or table, where a size container would otherwise have none. */
  contain-intrinsic-inline-size: 640px;
  display: grid;
  grid-template: minmax(0, 1fr) / minmax(0, 1fr);
  max-width: 100%;
  overflow: hidden;
  border-radius: 14px;
  background: #141a23;
  color: #e9eef5;
  color-scheme: dark;
  font:
    14px/1.4 Inter,
    system-ui,
    sans-serif;
}
:host([state="live"]) {
  --tone: #4ade9b;
}
:host(:is([state="rewind"], [state="file"])) {
  --tone: #74b9ff;
}
:host([state="stalled"]) {
  --tone: #fbc450;
}
:host(:is([state="revoked"], [state="compromised"], [state="error"])) {
  --tone: #ff8585;
}

[hidden],
:host([hidden]),
[aria-pressed="true"] .off,
[aria-pressed="false"] .on,
:host(:not([state="live"], [state="rewind"], [state="file"])) #check-mark,
:host(:not([state="revoked"], [state="compromised"])) #overlay-icon {
  display: none !important;
}

svg {
  flex: none;
  width: 22px;
  height: 22px;
  fill: none;
  stroke: currentColor;
  stroke-width: 2;
  stroke-linecap: round;
  stroke-linejoin: round;
}

#frame {
  position: relative;
  display: flex;
  flex-direction: column;
  outline: none;
}
#stage {
  position: relative;
  flex: 1 1 auto;
  width: 100%;
  min-height: 0;
  aspect-ratio: 16 / 9;
  background: #000;
}
:host(:fullscreen) {
  border-radius: 0;
}
:host(:fullscreen) #bars {
  position: absolute;
  z-index: 2;
  inset: auto 0 0;
  background: #141a23e6;
  transition: opacity 0.3s;
}
:host(:fullscreen) .inactive {
  cursor: none;
}
:host(:fullscreen) .inactive #bars {
  opacity: 0;
}
#video {
  position: absolute;
  width: 100%;
  height: 100%;
}
#overlay {
  position: absolute;
  inset: 0;
  display: grid;
  place-content: safe center;
  justify-items: center;
  gap: 8px;
  padding: 12px;
  overflow: auto;
  background: #080b10d0;
  text-align: center;
}
#overlay-icon {
  width: clamp(28px, 6cqw, 56px);
  height: auto;
  color: var(--tone);
}
#overlay-title {
  margin: 0;
  color: var(--tone);
  font-size: clamp(17px, 2.8cqw, 28px);
}
#overlay p {
  max-width: 52ch;
  margin: 0;
  overflow-wrap: anywhere;
  font-size: clamp(13px, 1.6cqw, 16px);
}
#overlay #overlay-cause {
  color: var(--muted);
  font-size: 12px;
}
#notice,
#raid {
  position: absolute;
  margin: 12px;
  padding: 6px 12px;
  border-radius: 8px;
  background: #141a23f0;
  color: #fbc450;
  overflow-wrap: anywhere;
}
#raid {
  bottom: 0;
  display: flex;
  align-items: center;
  gap: 8px;
}
:host(:fullscreen) #raid {
  top: 44px;
  bottom: auto;
}

#controls {
  display: flex;
  align-items: center;
  gap: 2px;
  padding: 0 8px;
}
button {
  display: grid;
  flex: none;
  place-items: center;
  min-width: 44px;
  height: 44px;
  border: 0;
  border-radius: 10px;
  background: none;
  color: inherit;
  font: inherit;
  cursor: pointer;
}
button:hover {
  background: #ffffff14;
}
button:disabled {
  opacity: 0.4;
  cursor: default;
}
.action,
.action:hover {
  height: auto;
  padding: 7px 12px;
  border-radius: 8px;
  background: #e9eef5;
  color: #141a23;
  font-weight: 600;
  text-decoration: none;
}
#time {
  margin-right: 8px;
  color: var(--muted);
  font-variant-numeric: tabular-nums;
  white-space: nowrap;
}
#quality {
  height: 32px;
  margin-left: 4px;
  border: 0;
  border-radius: 8px;
  background: #232b38;
  color: inherit;
  font: inherit;
}
#timeline {
  flex: 1;
  min-width: 0;
  margin: 0 10px;
  accent-color: var(--tone);
}
#volume {
  width: 80px;
  margin-right: 8px;
  accent-color: #e9eef5;
}

#footer {
  display: flex;
  align-items: center;
  gap: 10px;
  padding: 8px 12px;
  border-top: 1px solid #ffffff12;
}
#identicon {
  flex: none;
  width: 25px;
  height: 25px;
  border: 7px solid transparent;
  border-radius: 7px;
  background: #ffffff12;
  image-rendering: pixelated;
}
#identity {
  flex: 1;
  min-width: 0;
}
#claims {
  overflow: hidden;
  text-overflow: ellipsis;
  white-space: nowrap;
}
#name {
  margin-right: 8px;
  font-weight: 600;
}
#channel {
  display: block;
  color: var(--muted);
  font:
    12px/1.3 ui-monospace,
    monospace;
  overflow-wrap: anywhere;
  user-select: all;
}
#gaps {
  flex: none;
  color: var(--muted);
}
#badge {
  flex: none;
  display: flex;
  align-items: center;
  gap: 7px;
  padding: 7px 14px 7px 10px;
  border-radius: 20px;
  background: color-mix(in srgb, var(--tone) 14%, transparent);
  color: var(--tone);
}
#label {
  font-weight: 600;
}
#delay {
  font-variant-numeric: tabular-nums;
}

@container (width < 700px) {
  #volume {
    width: 56px;
  }
  #channel {
    font-size: 11px;
  }
}
@container (width < 520px) {
  #controls {
    flex-wrap: wrap;
  }
  #timeline {
    order: -1;
    flex-basis: 90%;
    height: 24px;
  }
  #time {
    margin-right: auto;
  }
  #mute {
    margin-left: auto;
  }
  #volume,
  #delay,
  #identicon {
    display: none;
  }
}
`;var ce=`<div id="frame" tabindex="0" role="group" aria-label="Video player">
  <div id="stage">
    <video id="video" playsinline></video>
    <div id="overlay">
      <svg id="overlay-icon" viewBox="0 0 24 24" aria-hidden="true">
        <path d="M12 3l8 3v6c0 4.5-3.2 8-8 9.5C7.2 20 4 16.5 4 12V6zM12 8v5M12 16.3v.2" />
      </svg>
      <h2 id="overlay-title"></h2>
      <p id="overlay-detail"></p>
      <p id="overlay-cause"></p>
      <button id="replay" class="action" hidden>Replay</button>
      <button id="retry" class="action" hidden>Try again</button>
      <a id="proof" class="action" download="conflict.gust" hidden>Download the proof</a>
    </div>
    <p id="notice" role="status" hidden></p>
    <div id="raid" role="alert" hidden>
      <p>The streamer sent viewers to <code id="raid-channel"></code></p>
      <button id="raid-accept" class="action">Go there</button>
      <button id="raid-decline">Stay</button>
    </div>
  </div>
  <div id="bars">
    <div id="controls">
      <button id="pause" aria-label="Pause" title="Play or pause (K)">
        <svg viewBox="0 0 24 24">
          <path class="off" d="M8 5v14M16 5v14" stroke-width="3.5" />
          <path class="on" d="M7 5v14l12-7z" fill="currentColor" />
        </svg>
      </button>
      <button id="rewind" aria-label="Rewind 10 seconds" title="Rewind 10 seconds (Left)">
        <svg viewBox="0 0 24 24"><path d="M4 4v5h5M4.5 9A8 8 0 1 1 4.3 14.5" /></svg>
      </button>
      <input id="timeline" type="range" min="0" max="0" step="any" aria-label="Playback position" />
      <span id="time"></span>
      <button id="live" class="action" hidden>Back to live</button>
      <select id="quality" aria-label="Quality" hidden></select>
      <button id="mute" aria-label="Mute" title="Mute (M)">
        <svg viewBox="0 0 24 24">
          <path d="M3 9.5v5h3.5L11 19V5L6.5 9.5z" fill="currentColor" />
          <path class="off" d="M15 9a4.5 4.5 0 0 1 0 6M18 6a8.5 8.5 0 0 1 0 12" />
          <path class="on" d="M15.5 9.5l5 5m0-5l-5 5" />
        </svg>
      </button>
      <input id="volume" type="range" min="0" max="1" step="0.05" value="1" aria-label="Volume" />
      <button id="fullscreen" aria-label="Full screen" title="Full screen (F)">
        <svg viewBox="0 0 24 24"><path d="M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5" /></svg>
      </button>
    </div>
    <!-- The status stays outside the picture, where a stream cannot imitate it. -->
    <div id="footer">
      <canvas id="identicon" width="5" height="5" aria-hidden="true"></canvas>
      <div id="identity">
        <div id="claims" title="The streamer's own claim. Only the ID below identifies them">
          <bdi id="name"></bdi><bdi id="title"></bdi>
        </div>
        <code id="channel" title="Streamer identity"></code>
      </div>
      <span id="gaps" hidden></span>
      <div id="badge">
        <svg viewBox="0 0 24 24" aria-hidden="true">
          <path d="M12 3l8 3v6c0 4.5-3.2 8-8 9.5C7.2 20 4 16.5 4 12V6z" />
          <path id="check-mark" d="M8.5 12l2.5 2.5 4.5-5" />
        </svg>
        <span id="label" role="status"></span>
        <span id="delay"></span>
      </div>
    </div>
  </div>
</div>
`;var he="gust.1/sound",F=class{#e;constructor(e){this.#e=e;try{let t=JSON.parse(localStorage.getItem(he));Object.assign(e,{volume:t.volume,muted:t.muted})}catch{}}get level(){return this.#e.muted?0:this.#e.volume}setLevel(e){e>0&&(this.#e.volume=Math.min(e,1)),this.setMuted(e<=0)}setMuted(e){this.#e.muted=e;try{localStorage.setItem(he,JSON.stringify({volume:this.#e.volume,muted:e}))}catch{}}};var He=5e3,z=10,Ge=1e3,We=3e3,I=class{video;sound;#e;#n;#t;#o;#i={state:"idle"};#r=!1;#s=-1/0;#d=0;#l;constructor(e,t){this.#e=e,this.#t=t,this.#n=e.attachShadow({mode:"open",delegatesFocus:!0}),this.#n.innerHTML=ce;let n=new CSSStyleSheet;n.replaceSync(le),this.#n.adoptedStyleSheets=[n],this.video=this.#a("video"),this.sound=new F(this.video),this.#o=this.#a("timeline"),this.#f()}renderStatus(e){let t=this.#i;this.#i=e;let{state:n,gapCount:s=0}=e;n!==this.#e.getAttribute("state")&&this.#e.setAttribute("state",n),e.channel!==t.channel&&this.#v(e.channel??""),e.proof!==t.proof&&this.#S(e.proof),this.#u("channel",e.channel??""),this.#u("name",e.name??""),this.#u("title",e.title??""),this.#u("label",W(e)[0]),this.#u("gaps",s===0?"":s===1?"1 gap":`${s} gaps`),this.#u("raid-channel",e.raidChannel??""),this.#a("raid").hidden=!e.raidChannel,this.#_(e),this.#y(e),this.#w(e),this.#b(e,t);let i=performance.now();(n!==t.state||i-this.#s>Ge)&&(this.#s=i,this.#u("delay",re(e)));let d=["live","rewind","file"].includes(n)&&!e.isPaused&&i-this.#d>We;this.#a("frame").classList.toggle("inactive",d)}showNotice(e){this.#u("notice",e),clearTimeout(this.#l),this.#l=window.setTimeout(()=>this.#u("notice",""),He)}#f(){let e=this.#t,t={pause:()=>this.#h(),video:()=>this.#h(),overlay:()=>this.#i.isPaused&&this.#h(),rewind:()=>this.#m(-z),live:()=>e.seekTo(),replay:()=>e.replay(),retry:()=>e.reload(),"raid-accept":()=>e.answerRaid(!0),"raid-decline":()=>e.answerRaid(!1),mute:()=>this.#g(),fullscreen:()=>this.#p()};for(let[d,l]of Object.entries(t))this.#a(d).addEventListener("click",l);this.video.ondblclick=()=>this.#p(),this.#a("fullscreen").hidden=!document.fullscreenEnabled;let n=this.#o;n.oninput=()=>this.#r=!0,n.onchange=()=>{this.#r=!1,e.seekTo((this.#i.timeline?.first??0)+n.valueAsNumber)};for(let d of["pointerup","pointercancel","blur"])n.addEventListener(d,()=>setTimeout(()=>this.#r=!1));let s=this.#a("volume");s.oninput=()=>this.sound.setLevel(s.valueAsNumber);let i=this.#a("quality");i.onchange=()=>e.selectRendition(i.value);let o=this.#a("frame");o.onkeydown=d=>this.#c(d);for(let d of["pointermove","pointerdown","keydown"])o.addEventListener(d,()=>this.#d=performance.now())}#c(e){let t=e.target,n=t.id==="quality"||e.key===" "&&t.localName==="button"||e.key.length>1&&t.id==="volume",i={" ":()=>this.#h(),k:()=>this.#h(),m:()=>this.#g(),f:()=>this.#p(),arrowleft:()=>this.#m(-z),arrowright:()=>this.#m(z),home:()=>this.#m(-1/0),end:()=>this.#t.seekTo()}[e.key.toLowerCase()];!i||n||e.ctrlKey||e.metaKey||e.altKey||(e.preventDefault(),i())}#h(){this.#i.state==="ended"?this.#t.replay():this.#t.setPaused(!this.#i.isPaused)}#g(){this.sound.setMuted(this.sound.level>0)}#p(){document.fullscreenElement?document.exitFullscreen():document.fullscreenEnabled&&this.#e.requestFullscreen()}#m(e){let{timeline:t}=this.#i;!t||e>0&&t.current>=t.last||this.#t.seekTo(Math.max(t.current+e,t.first))}#_(e){let{state:t,reason:n,warning:s,hasMedia:i,isAudioOnly:o,proof:d,timeline:l}=e,[h,b]=W(e),y=e.isPaused?"Press play to watch.":"Waiting for verified video.",g=b??(i?void 0:y);this.#a("overlay").hidden=g===void 0&&!o,this.#u("overlay-title",g===void 0?"Audio only":h),this.#u("overlay-detail",g??""),this.#u("overlay-cause",s??""),this.#a("proof").hidden=t!=="compromised"||!d;let E=t==="ended"||n==="streamer_offline";this.#a("replay").hidden=!E||!l,this.#a("retry").hidden=n!=="load_failed"&&(t!=="error"||!!n)}#y({state:e,isPaused:t,isRewound:n}){this.#a("pause").ariaPressed=String(t===!0||e==="ended"),this.#a("mute").ariaPressed=String(this.sound.level===0),this.#a("volume").valueAsNumber=this.sound.level,this.#a("live").hidden=!n}#w({timeline:e}){let t=this.#o;this.#a("rewind").disabled=t.disabled=!e;let{first:n,current:s,last:i}=e??{first:0,current:0,last:0};this.#r||Object.assign(t,{max:i-n,value:s-n});let[o,d]=[t.valueAsNumber,i-n].map(j);this.#u("time",e?`${o} / ${d}`:""),t.ariaValueText=`${o} of ${d}`}#b({renditions:e=[],rendition:t,selectedRendition:n="auto"},s){let i=this.#a("quality");i.hidden=e.length===0,e.join()!==(s.renditions??[]).join()&&i.replaceChildren(...["auto",...e].map(l=>new Option(l,l))),i.value!==n&&e.length>0&&(i.value=n);let o=i.value==="auto"&&t?`Auto (${t})`:"Auto",[d]=i.options;d&&d.text!==o&&(d.text=o)}#v(e){let t=this.#a("identicon").getContext("2d"),n=s=>e.charCodeAt(e.length-1-s);t.clearRect(0,0,5,5),t.fillStyle=`hsl(${n(15)*n(16)} 75% 68%)`;for(let s=0;s<15;s++){if(n(s)%2!==1)continue;let[i,o]=[s%3,Math.floor(s/3)];t.fillRect(i,o,1,1),t.fillRect(4-i,o,1,1)}}#S(e){let t=this.#a("proof");URL.revokeObjectURL(t.href),t.href=e?URL.createObjectURL(e):""}#u(e,t){let n=this.#a(e);n.textContent!==t&&(n.textContent=t),n.hidden=t===""}#a(e){return this.#n.getElementById(e)}};var je=40,$=class extends HTMLElement{static observedAttributes=["src","only-relay"];#e=new I(this,{setPaused:e=>e?this.pause():this.play(),seekTo:e=>this.seekTo(e),replay:()=>this.#d(e=>e.replay()),reload:()=>this.load(),answerRaid:e=>this.#i?.answerRaid(e),selectRendition:e=>this.selectRendition(e)});#n;#t={state:"idle"};#o=new AbortController;get status(){return this.#t}get src(){return this.getAttribute("src")??""}set src(e){this.setAttribute("src",e)}get currentSrc(){return this.#i?.link??""}get muted(){return this.#e.video.muted}set muted(e){this.#e.video.muted=e}get volume(){return this.#e.video.volume}set volume(e){this.#e.video.volume=e}get#i(){return this.#n instanceof A?this.#n:void 0}play(){this.#d(e=>e.setPaused(!1))}pause(){this.#d(e=>e.setPaused(!0))}seekTo(e){this.#d(t=>t.seekTo(e))}selectRendition(e){this.#d(()=>this.#i?.selectRendition(e))}load(){let e=this.src;e&&this.isConnected?this.#s(()=>this.#r(e)):this.#f({state:"idle"})}openFile(e){return this.#s(async()=>{let[t]=await Promise.all([R.readFile(e),H()]);return()=>new R(this.#e.video,t)})}connectedCallback(){for(let e of["src","muted","volume"]){let t=Object.getOwnPropertyDescriptor(this,e);t&&Reflect.deleteProperty(this,e)&&Reflect.set(this,e,t.value)}this.load()}disconnectedCallback(){this.load()}attributeChangedCallback(){this.load()}async#r(e){let t=this.getAttribute("only-relay"),n=H().then(()=>ne(e)),s=e.startsWith("gust://")?Promise.resolve(e):n,[i,o]=await Promise.all([n,t?[]:s.then(de)]);return()=>new A(this.#e.video,{link:i,onlyRelay:t,seedLists:o},{handleNotice:d=>this.#e.showNotice(d),handleRaid:()=>this.dispatchEvent(new Event("raid"))})}async#s(e){this.#f({state:"starting"});let{signal:t}=this.#o=new AbortController;try{let i=await e();if(t.aborted)return;this.#n=i()}catch(i){t.aborted||this.#l(i);return}let n=()=>this.#d(),s=setInterval(n,je);t.addEventListener("abort",()=>clearInterval(s)),document.addEventListener("visibilitychange",n,{signal:t}),n()}#d(e){try{if(!this.#n)return;e?.(this.#n),this.#c(this.#n.updateStatus())}catch(t){this.#l(t)}}#l(e){this.#f({state:"error",reason:e instanceof m?e.reason:void 0,warning:e instanceof Error?e.message:String(e)})}#f(e){this.#o.abort(),this.#n?.close(),this.#n=void 0,this.#c(e)}#c(e){let t=e.state!==this.#t.state||e.reason!==this.#t.reason;this.#t=e,this.#e.renderStatus(e),t&&this.dispatchEvent(new Event("statechange"))}};customElements.define("gust-player",$);export{$ as GustPlayerElement};
