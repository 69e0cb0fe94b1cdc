var x=class{#e=.35;#n;#t=1;get targetSeconds(){return this.#e}handleUnderrun(){this.#e=Math.min(this.#e*1.6,2.5)}handleSeek(){this.#n=void 0}updateRate(e,t){let n=Math.exp(-t/120);this.#e=Math.max(this.#e*n,.35);let s=1-Math.exp(-t/.5);this.#n??=e,this.#n+=s*(e-this.#n);let r=this.#n/this.#e-1;return r>1?this.#t=1.3:r>.3?this.#t=1.1:r<-.3?this.#t=.9:Math.sign(r)!==Math.sign(this.#t-1)&&(this.#t=1),this.#t}};var D=window.ManagedMediaSource??window.MediaSource,b=class{#e;#n;#t;#i=new AbortController;#r=[];#o=[];#s;#d;#c=!1;#h=!1;static isSupported(e){return D?.isTypeSupported(e)??!1}constructor(e,t,n){this.#e=e,this.#s=t,this.#t=n,this.#n=new D;let s={once:!0,signal:this.#i.signal};this.#n.addEventListener("sourceopen",()=>this.#f(),s),e.disableRemotePlayback=!0,e.src=URL.createObjectURL(this.#n)}isCompatible(e){let t=n=>n.replace(/\.[\w.]+/g,"");return t(e)===t(this.#s)}get isStarted(){return this.#h}startAt(e){this.#h=!0,this.#e.currentTime=e,this.#u()}appendFragment(e){e.init&&((e.hasNewInit||!this.#c)&&this.#r.push(e.init),this.#c=!0,this.#o.push(e.startSeconds+2)),this.#r.push(e.data),this.#u()}endStream(){this.#r.push("end"),this.#u()}detach(){this.#i.abort(),URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}#f(){this.#d=this.#n.addSourceBuffer(this.#s),this.#n.setLiveSeekableRange(0,1e9),this.#d.timestampOffset=2;let e={signal:this.#i.signal};this.#d.addEventListener("updateend",()=>this.#u(),e),this.#e.addEventListener("error",()=>this.#l(this.#e.error?.message),e),this.#u()}#u(){let e=this.#d;if(!(!this.#h||!e||e.updating))try{if(this.#a(e))return;let t=this.#r.shift();t instanceof Uint8Array?e.appendBuffer(t):t&&this.#n.readyState==="open"&&this.#n.endOfStream()}catch(t){this.#l(t)}}#l(e){console.warn("gust-player: cannot play media:",e),this.#t()}#a(e){let[,t]=this.#o;return t===void 0||t>this.#e.currentTime-10||e.buffered.length===0?!1:(this.#o.shift(),e.remove(0,t),e.updating)}};var Y=1,J=100,Q=3e3,Z=.15,ee=.5,te=12,k=class{isFollowingEdge=!0;#e;#n;#t=new x;#i=new AbortController;#r=0;#o;#s=[];#d=!1;#c=!0;#h=!1;#f;#u=0;#l=0;#a=0;constructor(e,t){this.#e=e,this.#n=t;let n=(s,r)=>e.addEventListener(s,r,{signal:this.#i.signal});n("pause",()=>this.#d||=!e.ended&&!this.#b),n("play",()=>this.#d=!1),n("playing",()=>this.#h=!0),n("waiting",()=>{this.#h&&!e.seeking&&this.#t.handleUnderrun()}),n("seeked",()=>{this.#a=(performance.now()-this.#l)/1e3}),this.#_()}get isPaused(){return this.#d}get hasMedia(){return this.#o!==void 0}get isAudioOnly(){return this.hasMedia&&!this.#c}get isBufferFull(){return(this.#s.at(-1)?.endSeconds??0)-this.#e.currentTime>te}get targetBufferSeconds(){return this.#t.targetSeconds}get#b(){return document.hidden&&this.#e.muted}pushFragment(e){return b.isSupported(e.mimeType)?(this.#o?.isCompatible(e.mimeType)===!1&&this.discardMedia(),!this.#o&&!e.init||(this.#o??=new b(this.#e,e.mimeType,()=>this.discardMedia()),this.#c=e.mimeType.startsWith("video/"),this.#s.push({startSeconds:e.startSeconds+2,endSeconds:e.endSeconds+2,captureTimeMs:e.captureTimeMs,hasVideo:e.hasVideo}),e.backlogMs<=J?this.#f=void 0:this.#f??=performance.now()+Q,this.#o.appendFragment(e)),!0):!1}endStream(){this.#o?.endStream()}discardMedia(){this.#o?.detach(),this.#o=void 0,this.#s=[],this.#h=!1}close(){this.discardMedia(),this.#i.abort(),this.#e.cancelVideoFrameCallback(this.#r)}setPaused(e){this.#d=e,e?this.#e.pause():this.updatePosition()}updatePosition(){let e=this.#e,t=performance.now(),n=(t-this.#u)/1e3;this.#u=t;let r=(this.#s.find(({endSeconds:o})=>o>e.currentTime)?.hasVideo??this.#c)&&!document.hidden;this.#h&&!r&&!e.seeking&&this.#m(e.currentTime),!(t<(this.#f??0)&&!this.isBufferFull)&&(this.#o?.isStarted===!1&&this.#w(this.#o),!(e.buffered.length===0||this.#d)&&(this.isFollowingEdge?e.seeking||this.#y(n):e.playbackRate=1,this.#v(),e.paused&&!e.ended&&this.#p()))}#w(e){let t=this.#s[0]?.startSeconds??0,s=(this.#s.at(-1)?.endSeconds??0)-this.#t.targetSeconds,r=this.isFollowingEdge&&s>t;this.#l=performance.now(),this.#t.handleSeek(),e.startAt(r?s+Z:t)}async#p(){try{await this.#e.play()}catch(e){if(!(e instanceof DOMException&&e.name==="NotAllowedError"))return;this.#d=this.#e.muted,this.#e.muted=!0,this.#d||await this.#p()}}#y(e){let{buffered:t,currentTime:n}=this.#e,s=this.#s.at(-1)?.endSeconds??0,r=Math.min(t.end(t.length-1),s)-n,o=r-this.#t.targetSeconds,d=Y+this.#a;o>d?(this.#h&&this.#n.handleSkip(o),this.#g(n+o)):this.#e.playbackRate=this.#t.updateRate(r,e)}#v(){let{buffered:e,currentTime:t,readyState:n}=this.#e;if(!(n>=HTMLMediaElement.HAVE_FUTURE_DATA))for(let s=0;s<e.length;s++){if(e.start(s)>t)return this.#g(e.start(s)+.001);if(e.end(s)>t+ee)return}}#g(e){this.#l=performance.now(),this.#t.handleSeek(),this.#e.currentTime=e}#_(){this.#r=this.#e.requestVideoFrameCallback((e,{mediaTime:t})=>{this.#_(),this.#m(t)})}#m(e){let t=this.#s;for(;t[1]&&t[1].startSeconds<=e;)t.shift();t[0]&&this.#n.handleDisplayed(t[0].captureTimeMs)}};var g=class{__destroy_into_raw(){let e=this.__wbg_ptr;return this.__wbg_ptr=0,B.unregister(this),e}free(){let e=this.__destroy_into_raw();a.__wbg_browserviewer_free(e,0)}get channel(){let e,t;try{let n=a.browserviewer_channel(this.__wbg_ptr);return e=n[0],t=n[1],h(n[0],n[1])}finally{a.__wbindgen_free(e,t,1)}}handleClose(e,t){a.browserviewer_handleClose(this.__wbg_ptr,e,t)}handleDisplayed(e){a.browserviewer_handleDisplayed(this.__wbg_ptr,e)}handleMessage(e,t){let n=+e,s=V(t,a.__wbindgen_malloc),r=c;a.browserviewer_handleMessage(this.__wbg_ptr,n,s,r)}handleOpen(e){a.browserviewer_handleOpen(this.__wbg_ptr,e)}handleTimeout(){a.browserviewer_handleTimeout(this.__wbg_ptr)}get lagMs(){let e=a.browserviewer_lagMs(this.__wbg_ptr);return e[0]===0?void 0:e[1]}get link(){let e,t;try{let n=a.browserviewer_link(this.__wbg_ptr);return e=n[0],t=n[1],h(n[0],n[1])}finally{a.__wbindgen_free(e,t,1)}}constructor(e,t,n,s){let r,o,d,l,u,_,m,M;try{r=E(e,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c,d=S(t)?0:E(t,a.__wbindgen_malloc,a.__wbindgen_realloc),l=c,u=V(n,a.__wbindgen_malloc),_=c,m=se(s,a.__wbindgen_malloc),M=c}catch(q){throw m&&(a.__externref_drop_slice(m,M),a.__wbindgen_free(m,M*4,4)),u&&a.__wbindgen_free(u,_*1,1),d&&a.__wbindgen_free(d,l*1,1),r&&a.__wbindgen_free(r,o*1,1),q}let L=a.browserviewer_new(r,o,d,l,u,_,m,M);if(L[2])throw A(L[1]);return this.__wbg_ptr=L[0],B.register(this,this.__wbg_ptr,this),this}pollOutput(){let e=a.browserviewer_pollOutput(this.__wbg_ptr);if(e[2])throw A(e[1]);return A(e[0])}setPaused(e){a.browserviewer_setPaused(this.__wbg_ptr,e)}get state(){let e,t;try{let n=a.browserviewer_state(this.__wbg_ptr);return e=n[0],t=n[1],h(n[0],n[1])}finally{a.__wbindgen_free(e,t,1)}}watchChannel(e,t){let n=+(S(t)?0:t),s=E(e,a.__wbindgen_malloc,a.__wbindgen_realloc),r=c,o=a.browserviewer_watchChannel(this.__wbg_ptr,s,r,!S(t),n);if(o[1])throw A(o[0])}};Symbol.dispose&&(g.prototype[Symbol.dispose]=g.prototype.free);function ne(){return{__proto__:null,"./gust_wasm_bg.js":{__proto__:null,__wbg_Error_02b8ce375795f720:function(e,t){return Error(h(e,t))},__wbg___wbindgen_string_get_034cf9622094c65b:function(e,t){let n=t,s=typeof n=="string"?n:void 0;var r=S(s)?0:E(s,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c;y().setInt32((e>>>0)+4,o,!0),y().setInt32((e>>>0)+0,r,!0)},__wbg___wbindgen_throw_5fdf39e2e70b75b3:function(e,t){throw new Error(h(e,t))},__wbg_from_f741e2e8467abdf2:function(e){return Array.from(e)},__wbg_getItem_e15c103b651f1f5e:function(){return U(function(e,t,n){let s=localStorage.getItem(h(t,n));var r=S(s)?0:E(s,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c;y().setInt32((e>>>0)+4,o,!0),y().setInt32((e>>>0)+0,r,!0)},arguments)},__wbg_new_5171a2fe04949f0c:function(e){return new Uint8Array(e)},__wbg_new_5c129466051b228f:function(){return new Object},__wbg_now_5a390635c5c484ff:function(){return Date.now()},__wbg_now_ccb2f681344673ca:function(){return performance.now()},__wbg_setItem_8da249210a7adbd2:function(){return U(function(e,t,n,s){localStorage.setItem(h(e,t),h(n,s))},arguments)},__wbg_set_e4b9a833d288759a:function(e,t,n){e[t]=n},__wbindgen_generic_0000000000000001:function(e){return e},__wbindgen_generic_0000000000000002:function(e,t){return ie(e,t)},__wbindgen_generic_0000000000000003:function(e,t){return h(e,t)},__wbindgen_generic_0000000000000004:function(e){return BigInt.asUintN(64,e)},__wbindgen_init_externref_table:function(){let e=a.__wbindgen_externrefs;e.set(0,void 0),e.set(1024,void 0),e.set(1025,null),e.set(1026,!0),e.set(1027,!1)}}}}var B=typeof FinalizationRegistry>"u"?{register:()=>{},unregister:()=>{}}:new FinalizationRegistry(i=>a.__wbg_browserviewer_free(i,1));function H(i){let e=a.__externref_table_alloc();return a.__wbindgen_externrefs.set(e,i),e}function ie(i,e){return i=i>>>0,p().subarray(i/1,i/1+e)}var f=null;function y(){return(f===null||f.buffer.detached===!0||f.buffer.detached===void 0&&f.buffer!==a.memory.buffer)&&(f=new DataView(a.memory.buffer)),f}function h(i,e){if(i=i>>>0,e<=12){let t=p(),n=i+e,s="",r=i;for(;r+4<=n;r+=4){let o=t[r],d=t[r+1],l=t[r+2],u=t[r+3];if((o|d|l|u)>127)break;s+=String.fromCharCode(o,d,l,u)}for(;r<n&&!(t[r]>127);r++)s+=String.fromCharCode(t[r]);if(r===n)return s}return oe(p().subarray(i,i+e))}var v=null;function p(){return(v===null||v.byteLength===0)&&(v=new Uint8Array(a.memory.buffer)),v}function U(i,e){try{return i.apply(this,e)}catch(t){let n=H(t);return a.__wbindgen_exn_store(n),null}}function S(i){return i==null}function V(i,e){let t=e(i.length*1,1)>>>0;return p().set(i,t/1),c=i.length,t}function se(i,e){let t=e(i.length*4,4)>>>0;for(let n=0;n<i.length;n++){let s=H(i[n]);y().setUint32(t+4*n,s,!0)}return c=i.length,t}function E(i,e,t){if(t===void 0){let d=T.encode(i),l=e(d.length,1)>>>0;return p().subarray(l,l+d.length).set(d),c=d.length,l}let n=i.length,s=e(n,1)>>>0,r=p(),o=0;for(;o<n;o++){let d=i.charCodeAt(o);if(d>127)break;r[s+o]=d}if(o!==n){o!==0&&(i=i.slice(o)),s=t(s,n,n=o+i.length*3,1)>>>0;let d=p().subarray(s+o,s+n),l=T.encodeInto(i,d);o+=l.written,s=t(s,n,o,1)>>>0}return c=o,s}function A(i){let e=a.__wbindgen_externrefs.get(i);return a.__externref_table_dealloc(i),e}var C=new TextDecoder("utf-8",{ignoreBOM:!0});C.decode();var re=2146435072,N=0;function oe(i){return N+=i.length,N>=re&&(C=new TextDecoder("utf-8",{ignoreBOM:!0}),C.decode(),N=i.length),C.decode(i)}var T=new TextEncoder;"encodeInto"in T||(T.encodeInto=function(i,e){let t=T.encode(i);return e.set(t),{read:i.length,written:t.length}});var c=0,ae,de,a;function le(i,e){return de=i,a=i.exports,ae=e,f=null,v=null,a.__wbindgen_start(),a}async function ce(i,e){if(typeof Response=="function"&&i instanceof Response){if(!i.ok)throw new Error(`failed to fetch Wasm: ${i.status} ${i.statusText} fetching '${i.url}'`);if(typeof WebAssembly.instantiateStreaming=="function")try{return await WebAssembly.instantiateStreaming(i,e)}catch(s){if(t(i.type)&&i.headers.get("Content-Type")!=="application/wasm")console.warn("`WebAssembly.instantiateStreaming` failed because your server does not serve Wasm with `application/wasm` MIME type. Falling back to `WebAssembly.instantiate` which is slower. Original error:\n",s);else throw s}let n=await i.arrayBuffer();return await WebAssembly.instantiate(n,e)}else{let n=await WebAssembly.instantiate(i,e);return n instanceof WebAssembly.Instance?{instance:n,module:i}:n}function t(n){switch(n){case"basic":case"cors":case"default":return!0}return!1}}var w;async function W(i){return a!==void 0?a:(w===void 0&&(w=he(i),w.catch(()=>{w=void 0})),w)}async function he(i){i!==void 0&&(Object.getPrototypeOf(i)===Object.prototype?{module_or_path:i}=i:console.warn("using deprecated parameters for the initialization function; pass a single object instead")),i===void 0&&(i=new URL("gust_wasm_bg.wasm",import.meta.url));let e=ne();(typeof i=="string"||typeof Request=="function"&&i instanceof Request||typeof URL=="function"&&i instanceof URL)&&(i=fetch(i));let{instance:t,module:n}=await ce(await i,e);return le(t,n)}var ue=1<<20,j;function G(){return j??=W({module_or_path:new URL("gust-player.wasm",import.meta.url)}),j}var O=class{#e;#n;#t=new Map;#i=!1;constructor(e,t){let n=crypto.getRandomValues(new Uint8Array(32));this.#e=new g(e.link,e.onlyRelay,n,e.seedLists),this.#n=t}get status(){return this.#e}updateViewer(e){e?.(this.#e),this.#e.handleTimeout();for(let t;!this.#i&&(t=this.#e.pollOutput());)t.kind==="connect"?this.#r(t.connection,t.url,t.protocol):t.kind==="send"?this.#o(t.connection,t.frame):t.kind==="close"?this.#s(t.connection):this.#n(t)}close(){this.#i=!0;for(let e of this.#t.keys())this.#s(e)}#r(e,t,n){let s;try{s=new WebSocket(t,n)}catch{this.#e.handleClose(e,!1);return}let r={socket:s,pendingFrames:[]};this.#t.set(e,r),s.binaryType="arraybuffer",s.onopen=()=>{r.pendingFrames?.forEach(o=>s.send(o)),r.pendingFrames=void 0,this.updateViewer(o=>o.handleOpen(e))},s.onmessage=({data:o})=>{let d=o instanceof ArrayBuffer?new Uint8Array(o):new Uint8Array;this.updateViewer(l=>l.handleMessage(e,d.subarray(0,ue)))},s.onclose=()=>{this.#t.delete(e),this.updateViewer(o=>o.handleClose(e,!r.pendingFrames))}}#o(e,t){let n=this.#t.get(e);n?.pendingFrames?n.pendingFrames.push(t):n?.socket.send(t)}#s(e){let t=this.#t.get(e)?.socket;t&&(this.#t.delete(e),t.onopen=t.onmessage=t.onclose=null,t.close())}};var fe=7200,R=class{#e;#n;#t;#i;#r={};#o=!1;#s="";constructor(e,t,n){this.#e=e,this.#n=n,this.#t=new O(t,s=>this.#h(s)),this.#i=new k(e,{handleDisplayed:s=>this.#u(s),handleSkip:s=>this.#l(Math.round(s),"late")})}get link(){return this.#t.status.link}updateStatus(){let e=this.#i;this.#t.updateViewer(r=>{this.#o!==e.isBufferFull&&(this.#o=e.isBufferFull,r.setPaused(this.#o))}),e.updatePosition();let{state:t,channel:n,lagMs:s}=this.#t.status;return t==="ended"&&this.#s!==t&&e.endStream(),this.#s=t,{...this.#r,state:this.#c(t),channel:n,delayMs:s,hasMedia:e.hasMedia,isAudioOnly:e.isAudioOnly,isRewound:!e.isFollowingEdge,targetBufferSeconds:e.targetBufferSeconds}}togglePause(){this.#i.setPaused(!this.#i.isPaused)}seekTo(e){let{timeline:t}=this.#r;t&&(t.current=e??t.last),this.#d(this.#t.status.channel,e),this.#i.setPaused(!1)}close(){this.#i.close(),this.#t.close()}#d(e,t){this.#i.discardMedia(),this.#i.isFollowingEdge=t===void 0,this.#s="",this.#t.updateViewer(n=>n.watchChannel(e,t))}#c(e){if(e==="revoked"||e==="compromised")return e;if(this.#i.isPaused)return"paused";let t=!this.#e.ended&&this.#e.readyState>=HTMLMediaElement.HAVE_FUTURE_DATA;return!this.#i.isFollowingEdge&&t?"rewind":e}#h(e){let t=this.#r;switch(e.kind){case"fragment":{let n=e.fragment.firstSequence;t.timeline??={first:n,current:n,last:n};let s=this.#i.pushFragment(e.fragment);t.warning=s?void 0:`this browser cannot decode ${e.fragment.mimeType}`;return}case"gap":return this.#l(e.seconds,e.reason);case"flush":return this.#i.discardMedia();case"conflict":t.proof=new Blob([e.proof],{type:"application/octet-stream"});return;case"rejected":t.rejectedCount=(t.rejectedCount??0)+1;return;case"raid":return this.#f(e.channel);case"warning":t.warning=e.message;return}}#f(e){this.#i.isFollowingEdge&&(this.#r={},this.#d(e),this.#n.handleNotice("Raid: you are now watching a different streamer"),this.#n.handleRaid())}#u(e){this.#t.updateViewer(s=>s.handleDisplayed(e));let{timeline:t}=this.#r;if(!t)return;let n=this.#s==="ended"?0:this.#t.status.lagMs??0;t.current=Math.floor(e/1e3),t.last=Math.max(t.last,Math.floor((e+n)/1e3)),t.first=Math.max(t.first,t.last-fe),this.#i.isFollowingEdge&&(t.current=t.last)}#l(e,t){this.#r.gapCount=(this.#r.gapCount??0)+1;let n={late:"skipped to return to live",restart:"between two broadcasts",revoked:"signed by a revoked key"};this.#n.handleNotice(`Gap: ${e} s ${n[t]??"missing"}`)}};async function z(i){let e=new URLSearchParams(i.split("?").slice(1).join("?")).getAll("seed"),t=new Set([new URL("seeds.txt",import.meta.url).href,...e.filter(r=>/^https?:/i.test(r)).slice(0,8)]),n=new AbortController;return setTimeout(()=>n.abort(),1500),(await Promise.allSettled([...t].map(async r=>{let o=await fetch(r,{signal:n.signal,credentials:"omit"});if(!o.ok)return"";let d=await o.text();return setTimeout(()=>n.abort(),250),d.slice(0,1048576)}))).flatMap(r=>r.status==="fulfilled"?[r.value]:[])}var $=`:host {
  --tone: #a3b0c2;
  --muted: #94a1b3;
  container-type: inline-size;
  display: flex;
  flex-direction: column;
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
:host([state="rewind"]) {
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
:host(:not([state="live"], [state="rewind"])) #check-mark,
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

#stage {
  position: relative;
  display: grid;
  width: 100%;
  aspect-ratio: 16 / 9;
  background: #000;
}
:host(:fullscreen) {
  border-radius: 0;
}
:host(:fullscreen) #stage {
  flex: 1;
  aspect-ratio: auto;
}
#video {
  position: absolute;
  width: 100%;
  height: 100%;
}
#overlay {
  z-index: 1;
  display: grid;
  place-content: center;
  justify-items: center;
  gap: 10px;
  padding: 16px;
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
#overlay-detail {
  max-width: 52ch;
  margin: 0;
  overflow-wrap: anywhere;
  font-size: clamp(13px, 1.6cqw, 16px);
}
#notice {
  position: absolute;
  z-index: 1;
  margin: 12px;
  padding: 6px 12px;
  border-radius: 8px;
  background: #141a23e6;
  color: #fbc450;
  overflow-wrap: anywhere;
}

#controls {
  display: flex;
  align-items: center;
  gap: 2px;
  padding: 4px 8px;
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
#live,
#proof {
  height: auto;
  padding: 7px 12px;
  border-radius: 8px;
  background: #e9eef5;
  color: #141a23;
  font-weight: 600;
  text-decoration: none;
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
  flex-wrap: wrap;
  align-items: center;
  gap: 12px;
  padding: 14px 18px;
  border-top: 1px solid #ffffff12;
}
#identicon {
  width: 25px;
  height: 25px;
  border: 7px solid transparent;
  border-radius: 7px;
  background: #ffffff12;
  image-rendering: pixelated;
}
#identity {
  display: grid;
  flex: 1 1 200px;
  color: var(--muted);
  font-size: 12px;
}
#channel {
  color: #e9eef5;
  font:
    13px/1.4 ui-monospace,
    monospace;
  overflow-wrap: anywhere;
  user-select: all;
}
#gaps {
  color: var(--muted);
}
#badge {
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

@container (width < 560px) {
  #controls {
    flex-wrap: wrap;
  }
  #timeline {
    order: -1;
    flex-basis: 100%;
    height: 28px;
  }
  #mute {
    margin-left: auto;
  }
  #volume {
    display: none;
  }
  #badge {
    flex: 1;
    justify-content: center;
  }
}
`;var X=`<div id="stage">
  <video id="video" playsinline></video>
  <div id="overlay">
    <svg id="overlay-icon" viewBox="0 0 24 24" aria-hidden="true">
      <path d="M12 3l8 3v6c0 4.5-3.2 8-8 9.5C7.2 20 4 16.5 4 12V6zM12 8v5M12 16.3v.2" />
    </svg>
    <h2 id="overlay-title"></h2>
    <p id="overlay-detail"></p>
    <a id="proof" download="conflict.gust" hidden>Download the proof</a>
  </div>
  <p id="notice" role="status" hidden></p>
</div>
<div id="controls">
  <button id="pause" aria-label="Pause">
    <svg viewBox="0 0 24 24">
      <path class="off" d="M8 5v14M16 5v14" stroke-width="3.5" />
      <path class="on" d="M7 5v14l12-7z" fill="currentColor" />
    </svg>
  </button>
  <button id="rewind" aria-label="Rewind 10 seconds" title="Rewind 10 seconds">
    <svg viewBox="0 0 24 24"><path d="M4 4v5h5M4.5 9A8 8 0 1 1 4.3 14.5" /></svg>
  </button>
  <input id="timeline" type="range" min="-1" max="0" value="0" aria-label="Playback position" />
  <button id="live" hidden>Back to live</button>
  <button id="mute" aria-label="Mute">
    <svg viewBox="0 0 24 24">
      <path d="M3 9.5v5h3.5L11 19V5L6.5 9.5z" fill="currentColor" />
      <path class="off" d="M15 9a4.5 4.5 0 0 1 0 6M18 6a8.5 8.5 0 0 1 0 12" />
      <path class="on" d="M15.5 9.5l5 5m0-5l-5 5" />
    </svg>
  </button>
  <input id="volume" type="range" min="0" max="1" step="0.05" value="1" aria-label="Volume" />
  <button id="fullscreen" aria-label="Full screen">
    <svg viewBox="0 0 24 24"><path d="M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5" /></svg>
  </button>
</div>
<!-- The status stays outside the picture, where a stream cannot imitate it. -->
<div id="footer">
  <canvas id="identicon" width="5" height="5" aria-hidden="true"></canvas>
  <div id="identity"><span>Streamer identity</span><code id="channel"></code></div>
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
`;var _e=5e3,me=10,be=3,we=1e3,K={starting:{label:"Starting"},live:{label:"Verified live"},rewind:{label:"Verified replay"},paused:{label:"Paused",detail:"Press play to watch."},stalled:{label:"Stalled",detail:"No provably live video is arriving. The streamer may be offline. Playback resumes automatically."},ended:{label:"Ended",detail:"The streamer ended this broadcast."},revoked:{label:"Key revoked",detail:"The streamer revoked the key that signed this video. Playback resumes with a new key."},compromised:{label:"Compromised",detail:"Two conflicting streams were signed with this channel's keys. Nothing plays until the streamer revokes them."},error:{label:"Cannot play",detail:""}},P=class{video;#e;#n;#t;#i;#r=!1;#o=0;#s;constructor(e,t){this.#e=e,this.#n=e.attachShadow({mode:"open"}),this.#n.innerHTML=X;let n=new CSSStyleSheet;n.replaceSync($),this.#n.adoptedStyleSheets=[n],this.video=this.#a("video"),this.#t=this.#a("timeline"),this.#d(t)}renderStatus(e){let t=this.#i;this.#i=e;let{state:n,gapCount:s=0}=e;n!==t?.state&&this.#e.setAttribute("state",n),e.channel!==t?.channel&&this.#f(e.channel??""),e.proof!==t?.proof&&this.#u(e.proof),this.#l("label",K[n].label),this.#l("gaps",s===0?"":s===1?"1 gap":`${s} gaps`),this.#c(e),this.#h(e),(n!==t?.state||performance.now()-this.#o>we)&&(this.#o=performance.now(),this.#l("delay",ye(e)))}showNotice(e){this.#l("notice",e),clearTimeout(this.#s),this.#s=window.setTimeout(()=>this.#l("notice",""),_e)}#d(e){let t=this.#t,n=this.#a("volume");this.#a("pause").onclick=()=>e.togglePause(),this.#a("overlay").onclick=()=>{this.#i?.state==="paused"&&e.togglePause()},this.#a("live").onclick=()=>e.seekTo(),this.#a("rewind").onclick=()=>e.seekTo(Math.max(t.valueAsNumber-me,Number(t.min))),t.oninput=()=>this.#r=!0,t.onblur=()=>this.#r=!1,t.onchange=()=>{this.#r=!1;let s=t.valueAsNumber>Number(t.max)-be;e.seekTo(s?void 0:t.valueAsNumber)},this.#a("mute").onclick=()=>this.video.muted=!this.video.muted,n.oninput=()=>Object.assign(this.video,{volume:n.valueAsNumber,muted:!1}),this.#a("fullscreen").hidden=!document.fullscreenEnabled,this.#a("fullscreen").onclick=()=>document.fullscreenElement?document.exitFullscreen():this.#e.requestFullscreen()}#c({state:e,warning:t,hasMedia:n,isAudioOnly:s,proof:r}){let{label:o,detail:d}=K[e],l=d===void 0&&n===!0;this.#a("overlay").hidden=l&&!s,this.#l("overlay-title",l?"Audio only":o);let _=t&&(e==="starting"||e==="stalled"||e==="error")?ve(t):d;this.#l("overlay-detail",l?"":_??"Waiting for verified video."),this.#a("proof").hidden=e!=="compromised"||!r}#h({state:e,timeline:t,isRewound:n}){this.#a("pause").ariaPressed=String(e==="paused"),this.#a("mute").ariaPressed=String(this.video.muted),this.#a("live").hidden=!n,this.#a("rewind").disabled=this.#t.disabled=!t,t&&!this.#r&&Object.assign(this.#t,{min:t.first,max:t.last,value:t.current})}#f(e){this.#l("channel",e);let t=this.#a("identicon").getContext("2d"),n=s=>e.charCodeAt(e.length-1-s);t.clearRect(0,0,5,5),t.fillStyle=`hsl(${n(15)*n(16)} 75% 68%)`;for(let s=0;s<15;s++){if(n(s)%2!==1)continue;let[r,o]=[s%3,Math.floor(s/3)];t.fillRect(r,o,1,1),t.fillRect(4-r,o,1,1)}}#u(e){let t=this.#a("proof");URL.revokeObjectURL(t.href),t.href=e?URL.createObjectURL(e):""}#l(e,t){let n=this.#a(e);n.textContent!==t&&(n.textContent=t),n.hidden=t===""}#a(e){return this.#n.getElementById(e)}};function ye({state:i,delayMs:e}){if(e===void 0)return"";if(i==="live")return`${(e/1e3).toFixed(1)} s delay`;if(i!=="rewind")return"";let t=Math.round(e/1e3);return`${Math.floor(t/60)}:${String(t%60).padStart(2,"0")} behind`}function ve(i){return`${i.charAt(0).toUpperCase()}${i.slice(1)}.`}var Se=40,F=class extends HTMLElement{static observedAttributes=["src","only-relay"];#e=new P(this,{togglePause:()=>this.#n?.togglePause(),seekTo:e=>this.#n?.seekTo(e)});#n;#t={state:"starting"};#i=new AbortController;get status(){return this.#t}get currentSrc(){return this.#n?.link??""}connectedCallback(){this.#r()}disconnectedCallback(){this.#d()}attributeChangedCallback(){this.#r()}async#r(){this.#d();let e=this.getAttribute("src");if(!e||!this.isConnected)return;let{signal:t}=this.#i=new AbortController;this.#c({state:"starting"});try{let n=this.getAttribute("only-relay"),[s]=await Promise.all([n?[]:z(e),G()]);t.aborted||this.#o({link:e,onlyRelay:n,seedLists:s},t)}catch(n){t.aborted||this.#s(n)}}#o(e,t){let n=new R(this.#e.video,e,{handleNotice:o=>this.#e.showNotice(o),handleRaid:()=>this.dispatchEvent(new Event("raid"))});this.#n=n;let s=()=>{try{this.#c(n.updateStatus())}catch(o){this.#s(o)}},r=setInterval(s,Se);t.addEventListener("abort",()=>clearInterval(r)),document.addEventListener("visibilitychange",s,{signal:t}),s()}#s(e){this.#d(),this.#c({state:"error",warning:e instanceof Error?e.message:String(e)})}#d(){this.#i.abort(),this.#n?.close(),this.#n=void 0}#c(e){let t=e.state!==this.#t.state;this.#t=e,this.#e.renderStatus(e),t&&this.dispatchEvent(new Event("statechange"))}};customElements.define("gust-player",F);export{F as GustPlayerElement};
