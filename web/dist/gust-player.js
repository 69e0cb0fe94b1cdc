var Ve=Object.defineProperty;var h=(n,e,t)=>()=>{if(t)throw t[0];try{return n&&(e=n(n=0)),e}catch(i){throw t=[i],i}};var De=(n,e)=>{for(var t in e)Ve(n,t,{get:e[t],enumerable:!0})};function se(n){let e,t;try{let r=b(n,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c,d=a.normalizeLink(r,o);var i=d[0],s=d[1];if(d[3])throw i=0,s=0,m(d[2]);return e=i,t=s,v(i,s)}finally{a.__wbindgen_free(e,t,1)}}function re(n){let e=K(n,a.__wbindgen_malloc),t=c,i=a.verifyFile(e,t);if(i[2])throw m(i[1]);return m(i[0])}function Be(){return{__proto__:null,"./gust_wasm_bg.js":{__proto__:null,__wbg_Error_02b8ce375795f720:function(e,t){return Error(v(e,t))},__wbg_String_8564e559799eccda:function(e,t){let i=String(t),s=b(i,a.__wbindgen_malloc,a.__wbindgen_realloc),r=c;y().setInt32((e>>>0)+4,r,!0),y().setInt32((e>>>0)+0,s,!0)},__wbg___wbindgen_string_get_034cf9622094c65b:function(e,t){let i=t,s=typeof i=="string"?i:void 0;var r=O(s)?0:b(s,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c;y().setInt32((e>>>0)+4,o,!0),y().setInt32((e>>>0)+0,r,!0)},__wbg___wbindgen_throw_5fdf39e2e70b75b3:function(e,t){throw new Error(v(e,t))},__wbg_from_f741e2e8467abdf2:function(e){return Array.from(e)},__wbg_getItem_abf1b245fdb46593:function(){return ne(function(e,t,i){let s=localStorage.getItem(v(t,i));var r=O(s)?0:b(s,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c;y().setInt32((e>>>0)+4,o,!0),y().setInt32((e>>>0)+0,r,!0)},arguments)},__wbg_new_5171a2fe04949f0c:function(e){return new Uint8Array(e)},__wbg_new_5c129466051b228f:function(){return new Object},__wbg_new_60348465cee0d6ac:function(){return new Array},__wbg_now_7fcb5ee350f9712c:function(){return Date.now()},__wbg_now_a5a2373c50191336:function(){return performance.now()},__wbg_setItem_81d6b6f1c396357f:function(){return ne(function(e,t,i,s){localStorage.setItem(v(e,t),v(i,s))},arguments)},__wbg_set_8d34fee8070a4c9f:function(e,t,i){e[t>>>0]=i},__wbg_set_e4b9a833d288759a:function(e,t,i){e[t]=i},__wbg_static_accessor_USER_AGENT_8a7da17a44944a12:function(e){let t=navigator.userAgent,i=b(t,a.__wbindgen_malloc,a.__wbindgen_realloc),s=c;y().setInt32((e>>>0)+4,s,!0),y().setInt32((e>>>0)+0,i,!0)},__wbindgen_generic_0000000000000001:function(e){return e},__wbindgen_generic_0000000000000002:function(e,t){return Ue(e,t)},__wbindgen_generic_0000000000000003:function(e,t){return v(e,t)},__wbindgen_generic_0000000000000004:function(e){return BigInt.asUintN(64,e)},__wbindgen_init_externref_table:function(){let e=a.__wbindgen_externrefs;e.set(0,void 0),e.set(1024,void 0),e.set(1025,null),e.set(1026,!0),e.set(1027,!1)}}}}function oe(n){let e=a.__externref_table_alloc();return a.__wbindgen_externrefs.set(e,n),e}function Ue(n,e){return n=n>>>0,T().subarray(n/1,n/1+e)}function y(){return(S===null||S.buffer.detached===!0||S.buffer.detached===void 0&&S.buffer!==a.memory.buffer)&&(S=new DataView(a.memory.buffer)),S}function v(n,e){if(n=n>>>0,e<=12){let t=T(),i=n+e,s="",r=n;for(;r+4<=i;r+=4){let o=t[r],d=t[r+1],l=t[r+2],u=t[r+3];if((o|d|l|u)>127)break;s+=String.fromCharCode(o,d,l,u)}for(;r<i&&!(t[r]>127);r++)s+=String.fromCharCode(t[r]);if(r===i)return s}return We(T().subarray(n,n+e))}function T(){return(x===null||x.byteLength===0)&&(x=new Uint8Array(a.memory.buffer)),x}function ne(n,e){try{return n.apply(this,e)}catch(t){let i=oe(t);return a.__wbindgen_exn_store(i),null}}function O(n){return n==null}function K(n,e){let t=e(n.length*1,1)>>>0;return T().set(n,t/1),c=n.length,t}function He(n,e){let t=e(n.length*4,4)>>>0;for(let i=0;i<n.length;i++){let s=oe(n[i]);y().setUint32(t+4*i,s,!0)}return c=n.length,t}function b(n,e,t){if(t===void 0){let d=R.encode(n),l=e(d.length,1)>>>0;return T().subarray(l,l+d.length).set(d),c=d.length,l}let i=n.length,s=e(i,1)>>>0,r=T(),o=0;for(;o<i;o++){let d=n.charCodeAt(o);if(d>127)break;r[s+o]=d}if(o!==i){o!==0&&(n=n.slice(o)),s=t(s,i,i=o+n.length*3,1)>>>0;let d=T().subarray(s+o,s+i),l=R.encodeInto(n,d);o+=l.written,s=t(s,i,o,1)>>>0}return c=o,s}function m(n){let e=a.__wbindgen_externrefs.get(n);return a.__externref_table_dealloc(n),e}function We(n){return $+=n.length,$>=Ge&&(L=new TextDecoder("utf-8",{ignoreBOM:!0}),L.decode(),$=n.length),L.decode(n)}function $e(n,e){return ze=n,a=n.exports,je=e,S=null,x=null,a.__wbindgen_start(),a}async function Ke(n,e){if(typeof Response=="function"&&n instanceof Response){if(!n.ok)throw new Error(`failed to fetch Wasm: ${n.status} ${n.statusText} fetching '${n.url}'`);if(typeof WebAssembly.instantiateStreaming=="function")try{return await WebAssembly.instantiateStreaming(n,e)}catch(s){if(t(n.type)&&n.headers.get("Content-Type")!=="application/wasm")console.warn("`WebAssembly.instantiateStreaming` failed because your server does not serve Wasm with `application/wasm` MIME type. Falling back to `WebAssembly.instantiate` which is slower. Original error:\n",s);else throw s}let i=await n.arrayBuffer();return await WebAssembly.instantiate(i,e)}else{let i=await WebAssembly.instantiate(n,e);return i instanceof WebAssembly.Instance?{instance:i,module:n}:i}function t(i){switch(i){case"basic":case"cors":case"default":return!0}return!1}}async function ae(n){return a!==void 0?a:(k===void 0&&(k=qe(n),k.catch(()=>{k=void 0})),k)}async function qe(n){n!==void 0&&(Object.getPrototypeOf(n)===Object.prototype?{module_or_path:n}=n:console.warn("using deprecated parameters for the initialization function; pass a single object instead")),n===void 0&&(n=new URL("gust_wasm_bg.wasm",import.meta.url));let e=Be();(typeof n=="string"||typeof Request=="function"&&n instanceof Request||typeof URL=="function"&&n instanceof URL)&&(n=fetch(n));let{instance:t,module:i}=await Ke(await n,e);return $e(t,i)}var M,ie,S,x,L,Ge,$,R,c,je,ze,a,k,q=h(()=>{"use strict";M=class{__destroy_into_raw(){let e=this.__wbg_ptr;return this.__wbg_ptr=0,ie.unregister(this),e}free(){let e=this.__destroy_into_raw();a.__wbg_browserviewer_free(e,0)}getStatus(){let e=a.browserviewer_getStatus(this.__wbg_ptr);if(e[2])throw m(e[1]);return m(e[0])}handleClose(e,t){a.browserviewer_handleClose(this.__wbg_ptr,e,t)}handleDisplayed(e){a.browserviewer_handleDisplayed(this.__wbg_ptr,e)}handleMessage(e,t){let i=+e,s=K(t,a.__wbindgen_malloc),r=c;a.browserviewer_handleMessage(this.__wbg_ptr,i,s,r)}handleOpen(e){a.browserviewer_handleOpen(this.__wbg_ptr,e)}handleTimeout(){a.browserviewer_handleTimeout(this.__wbg_ptr)}get link(){let e,t;try{let i=a.browserviewer_link(this.__wbg_ptr);return e=i[0],t=i[1],v(i[0],i[1])}finally{a.__wbindgen_free(e,t,1)}}constructor(e,t,i,s){let r,o,d,l,u,p,w,g;try{r=b(e,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c,d=O(t)?0:b(t,a.__wbindgen_malloc,a.__wbindgen_realloc),l=c,u=K(i,a.__wbindgen_malloc),p=c,w=He(s,a.__wbindgen_malloc),g=c}catch(C){throw w&&(a.__externref_drop_slice(w,g),a.__wbindgen_free(w,g*4,4)),u&&a.__wbindgen_free(u,p*1,1),d&&a.__wbindgen_free(d,l*1,1),r&&a.__wbindgen_free(r,o*1,1),C}let _=a.browserviewer_new(r,o,d,l,u,p,w,g);if(_[2])throw m(_[1]);return this.__wbg_ptr=_[0],ie.register(this,this.__wbg_ptr,this),this}pollOutput(){let e=a.browserviewer_pollOutput(this.__wbg_ptr);if(e[2])throw m(e[1]);return m(e[0])}removeAudio(){a.browserviewer_removeAudio(this.__wbg_ptr)}replayShow(){let e=a.browserviewer_replayShow(this.__wbg_ptr);if(e[1])throw m(e[0])}seekTo(e,t){let i=a.browserviewer_seekTo(this.__wbg_ptr,e,t);if(i[1])throw m(i[0])}selectRendition(e,t){let i,s,r,o;try{i=b(e,a.__wbindgen_malloc,a.__wbindgen_realloc),s=c,r=O(t)?0:b(t,a.__wbindgen_malloc,a.__wbindgen_realloc),o=c}catch(d){throw r&&a.__wbindgen_free(r,o*1,1),i&&a.__wbindgen_free(i,s*1,1),d}a.browserviewer_selectRendition(this.__wbg_ptr,i,s,r,o)}setPaused(e){a.browserviewer_setPaused(this.__wbg_ptr,e)}watchChannel(e){let t=b(e,a.__wbindgen_malloc,a.__wbindgen_realloc),i=c,s=a.browserviewer_watchChannel(this.__wbg_ptr,t,i);if(s[1])throw m(s[0])}};Symbol.dispose&&(M.prototype[Symbol.dispose]=M.prototype.free);ie=typeof FinalizationRegistry>"u"?{register:()=>{},unregister:()=>{}}:new FinalizationRegistry(n=>a.__wbg_browserviewer_free(n,1));S=null;x=null;L=new TextDecoder("utf-8",{ignoreBOM:!0});L.decode();Ge=2146435072,$=0;R=new TextEncoder;"encodeInto"in R||(R.encodeInto=function(n,e){let t=R.encode(n);return e.set(t),{read:n.length,written:t.length}});c=0});var f,F=h(()=>{"use strict";f=class extends Error{constructor(t,i){super(i instanceof Error?i.message:String(i));this.reason=t}reason}});function N(){return X??=Je().catch(n=>{throw X=void 0,new f("load_failed",n)}),X}async function Je(){let n=await fetch(new URL("gust-player.wasm",import.meta.url));if(!n.ok)throw new Error(`gust-player.wasm has HTTP status ${n.status}`);let e=n.body.pipeThrough(new DecompressionStream("gzip")),t={"Content-Type":"application/wasm"};return ae({module_or_path:new Response(e,{headers:t})})}function de(n){return Y("invalid_link",()=>se(n))}function le(n){return Y("invalid_file",()=>re(n))}function Y(n,e){try{return e()}catch(t){throw new f(n,t)}}var Ye,X,I,V=h(()=>{"use strict";q();q();F();Ye=1<<20;I=class{#e;#i;#t=new Map;#o=!1;constructor(e,t){let i=crypto.getRandomValues(new Uint8Array(32));this.#e=Y("invalid_link",()=>new M(e.link,e.onlyRelay,i,e.seedLists)),this.#i=t}get link(){return this.#e.link}getStatus(){return this.#e.getStatus()}updateViewer(e){e?.(this.#e),this.#e.handleTimeout();for(let t;!this.#o&&(t=this.#e.pollOutput());)t.kind==="connect"?this.#s(t.connection,t.url,t.protocol):t.kind==="send"?this.#r(t.connection,t.frame):t.kind==="close"?this.#n(t.connection):this.#i(t)}close(){this.#o=!0;for(let e of this.#t.keys())this.#n(e)}#s(e,t,i){let s;try{s=new WebSocket(t,i)}catch{this.#e.handleClose(e,!1);return}let r={socket:s,pendingFrames:[]};this.#t.set(e,r),s.binaryType="arraybuffer",s.onopen=()=>{r.pendingFrames?.forEach(o=>s.send(o)),r.pendingFrames=void 0,this.updateViewer(o=>o.handleOpen(e))},s.onmessage=({data:o})=>{let d=o instanceof ArrayBuffer?new Uint8Array(o):new Uint8Array;this.updateViewer(l=>l.handleMessage(e,d.subarray(0,Ye)))},s.onclose=()=>{this.#t.delete(e),this.updateViewer(o=>o.handleClose(e,!r.pendingFrames))}}#r(e,t){let i=this.#t.get(e);i?.pendingFrames?i.pendingFrames.push(t):i?.socket.send(t)}#n(e){let t=this.#t.get(e)?.socket;t&&(this.#t.delete(e),t.onopen=t.onmessage=t.onclose=null,t.close())}}});async function ce(n,e){if(n.size>Ze)throw new f("invalid_file","it exceeds 512 MiB; check it with `gust verify`");let t,i=()=>t?.terminate();e.addEventListener("abort",i);let s=await new Promise((r,o)=>{t=new Worker(import.meta.url,{type:"module"}),t.onmessage=({data:d})=>r(d),t.onerror=o,t.postMessage({file:n,storedItems:Qe()})}).catch(()=>ue(n)).finally(i);if("reason"in s)throw new f(s.reason,s.message);return s}function he(){onmessage=async({data:{file:n,storedItems:e}})=>{Object.assign(globalThis,{localStorage:{getItem:t=>e.get(t)}}),postMessage(await ue(n))}}async function ue(n){try{let[e]=await Promise.all([n.arrayBuffer(),N()]),t=le(new Uint8Array(e));return{...t,movie:new Blob([t.movie],{type:"video/mp4"})}}catch(e){let{reason:t,message:i}=e instanceof f?e:new f("invalid_file",e);return{reason:t,message:i}}}function Qe(){try{return new Map(Object.entries(localStorage))}catch{return new Map}}var Ze,J=h(()=>{"use strict";V();F();Ze=512<<20});var fe,E,Z=h(()=>{"use strict";fe=window.ManagedMediaSource??window.MediaSource,E=class{#e;#i;#t;#o=new AbortController;#s=[];#r=[];#n;#d;#h=!1;#f=!1;#l=!1;static isSupported(e){return fe?.isTypeSupported(e)??!1}constructor(e,t,i){this.#e=e,this.#n=t,this.#t=i,this.#i=new fe;let s={once:!0,signal:this.#o.signal};this.#i.addEventListener("sourceopen",()=>this.#p(),s),e.disableRemotePlayback=!0,e.src=URL.createObjectURL(this.#i)}isCompatible(e){let t=i=>`${i.split("/")[0]} ${i.includes(",")}`;return t(e)===t(this.#n)}get isStarted(){return this.#f}startAt(e){this.#f=!0,this.#e.currentTime=e,this.#c()}appendFragment(e){e.init&&(e.hasNewInit&&this.#h&&this.#s.push({mimeType:e.mimeType}),(e.hasNewInit||!this.#h)&&this.#s.push(e.init),this.#h=!0,this.#r.push(e.startSeconds+2)),this.#s.push(e.data),this.#l=!1,this.#c()}endStream(){this.#l||(this.#l=!0,this.#s.push("end"),this.#c())}detach(){this.#o.abort(),URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}#p(){this.#d=this.#i.addSourceBuffer(this.#n),this.#i.setLiveSeekableRange(0,1e9),this.#d.timestampOffset=2;let e={signal:this.#o.signal};this.#d.addEventListener("updateend",()=>this.#c(),e),this.#e.addEventListener("error",()=>this.#g(this.#e.error?.message),e),this.#c()}#c(){let e=this.#d;if(!(!this.#f||!e||e.updating))try{if(this.#m(e))return;for(;!e.updating&&this.#s.length>0;){let t=this.#s.shift();t instanceof Uint8Array?e.appendBuffer(t):t!=="end"?e.changeType(t.mimeType):this.#i.readyState==="open"&&this.#i.endOfStream()}}catch(t){this.#g(t)}}#g(e){console.warn("gust-player: cannot play media:",e),this.#t()}#m(e){let[,t]=this.#r;return t===void 0||t>this.#e.currentTime-10||e.buffered.length===0?!1:(this.#r.shift(),e.remove(0,t-.25),e.updating)}}});var D,pe=h(()=>{"use strict";D=class{#e=.35;#i;#t=1;get targetSeconds(){return this.#e}handleUnderrun(){this.#e=Math.min(this.#e*1.6,2.5)}handleSeek(){this.#i=void 0}updateRate(e,t){let i=Math.exp(-t/120);this.#e=Math.max(this.#e*i,.35);let s=1-Math.exp(-t/.5);this.#i??=e,this.#i+=s*(e-this.#i);let r=this.#i/this.#e-1;return r>1?this.#t=1.3:r>.3?this.#t=1.1:r<-.3?this.#t=.9:Math.sign(r)!==Math.sign(this.#t-1)&&(this.#t=1),this.#t}}});var et,ge,tt,it,nt,A,st,rt,be,B,ye=h(()=>{"use strict";pe();Z();et=1,ge=.5,tt=650,it=3e3,nt=.15,A=.5,st=.05,rt=12,be=1500,B=class{isFollowingEdge=!0;#e;#i;#t=new D;#o=new AbortController;#s=0;#r;#n=[];#d=[];#h;#f={seconds:0,timeMs:-1/0};#l=!1;#p=!0;#c=!1;#g;#m=0;#b;#y=0;#w=0;constructor(e,t){this.#e=e,this.#i=t;let i=(s,r)=>e.addEventListener(s,r,{signal:this.#o.signal});i("pause",()=>this.#l||=!e.ended&&!this.#_),i("play",()=>this.setPaused(!1)),i("playing",()=>this.#c=!0),i("waiting",()=>{this.#c&&!e.seeking&&this.#t.handleUnderrun()}),i("seeked",()=>{this.#w=(performance.now()-this.#y)/1e3}),this.#R()}get isPaused(){return this.#l}get hasPlayed(){return this.#c}get isAdvancing(){let e=performance.now()-this.#f.timeMs<be;return this.#c&&e&&!this.#e.ended}get isAudioOnly(){return this.#c&&!this.#p}get hasMedia(){let e=this.#e.readyState>=HTMLMediaElement.HAVE_CURRENT_DATA;return this.#c||e&&!this.isFollowingEdge}get hasUnplayedMedia(){return this.#d.length>0?!0:this.#a(this.#e.currentTime,1/0)>A&&!this.#e.ended}get rendition(){return this.#n[0]?.rendition}get isBufferFull(){let e=this.#d.at(-1)??this.#n.at(-1),t=this.#r?.isStarted?this.#e.currentTime:this.#n.find(({isPreroll:i})=>!i&&!this.isFollowingEdge)?.startSeconds;return(e?.endSeconds??0)-(t??1/0)>rt}get targetBufferSeconds(){return this.#t.targetSeconds}get#_(){return document.hidden&&this.#e.muted}pushFragment(e){if(this.#d.length>0)return this.#v(e);if(this.#r?.isCompatible(e.mimeType)===!1){if(!(e.isPreroll||this.isFollowingEdge&&!this.#l))return this.#v(e);this.interruptMedia("late")}if(!this.#r&&!e.init)return;this.#r??=new E(this.#e,e.mimeType,()=>this.interruptMedia("undecodable")),this.#p=e.mimeType.startsWith("video/");let t={...e};t.data=t.init=void 0,t.startSeconds+=2,t.endSeconds+=2,this.#n.push(t),e.backlogMs<=tt||!this.isFollowingEdge?this.#g=void 0:this.#g??=performance.now()+it,this.#r.appendFragment(e)}endStream(){this.#r?.endStream()}discardMedia(){this.#r?.detach(),this.#r=void 0,this.#n=[],this.#d=[],this.#c=!1}interruptMedia(e){let[t]=this.#n;t&&this.hasMedia&&(this.#h??={captureTimeMs:t.captureTimeMs,reason:e}),this.discardMedia()}resetPosition(){this.#h=void 0,this.discardMedia()}close(){this.discardMedia(),this.#o.abort(),this.#e.cancelVideoFrameCallback(this.#s)}setPaused(e){this.#l&&(this.#f.timeMs=performance.now()),this.#l=e,e&&this.#e.pause()}updatePosition(){let e=this.#e,t=performance.now(),i=(t-this.#m)/1e3;this.#m=t,e.currentTime!==this.#f.seconds&&(this.#f={seconds:e.currentTime,timeMs:t});let r=(this.#n.find(({endSeconds:o})=>o>e.currentTime)?.hasVideo??this.#p)&&!document.hidden;this.#c&&!r&&!e.seeking&&this.#A(e.currentTime),this.#M(),this.#T(),!(t<(this.#g??0)&&!this.isBufferFull)&&(this.#r?.isStarted===!1&&this.#E(this.#r),this.#l&&!this.isFollowingEdge&&!this.hasMedia&&this.#x(),!(e.buffered.length===0||this.#l)&&(this.isFollowingEdge?e.seeking||this.#u(i):e.playbackRate=1,this.#x(),e.paused&&!e.ended&&this.#S()))}#v(e){this.#d.push(e),this.endStream()}#T(){let e=this.#d;if(e.length===0||this.#l)return;let i=this.#a(this.#e.currentTime,1/0)<=(this.isAdvancing?0:A);!this.isFollowingEdge&&!this.#e.ended&&!i||(this.interruptMedia("late"),e.forEach(s=>this.pushFragment(s)))}#E(e){for(;this.#n[1]?.isPreroll;)this.#n.shift();let[t]=this.#n;t?.isPreroll&&(t.gap=void 0);let i=t?.startSeconds??0,r=(this.#n.at(-1)?.endSeconds??0)-this.#t.targetSeconds,o=this.isFollowingEdge&&r>i;this.#y=performance.now(),this.#t.handleSeek(),e.startAt(o?r+nt:i)}async#S(){try{await this.#e.play()}catch(e){if(!(e instanceof DOMException&&e.name==="NotAllowedError"))return;this.#l=this.#e.muted,this.#e.muted=!0,this.#l||await this.#S()}}#u(e){let{buffered:t,currentTime:i}=this.#e,s=this.#n.at(-1)?.endSeconds??0,r=Math.min(t.end(t.length-1),s)-i,o=r-this.#t.targetSeconds,d=et+this.#w;if(o>d){let l=this.#a(i,i+o);this.#c&&l>ge&&this.#i.handleGap({seconds:l,reason:"late"}),this.#k(i+o)}else this.#e.playbackRate=this.#t.updateRate(r,e)}#a(e,t){return this.#n.map(({startSeconds:s,endSeconds:r})=>Math.min(r,t)-Math.max(s,e)).reduce((s,r)=>s+Math.max(r,0),0)}#M(){let{buffered:e,currentTime:t,readyState:i,seeking:s}=this.#e;if(i>=HTMLMediaElement.HAVE_FUTURE_DATA||s||e.length===0)return;let r=this.#n.find(({gap:l,hasNewInit:u,startSeconds:p})=>(!!l||u)&&p>t);if(!r||!this.isFollowingEdge||!this.#c||this.#l)return;let o=r.startSeconds+st;r.startSeconds<t+A&&o<e.end(e.length-1)&&this.#k(o)}#x(){let{buffered:e,currentTime:t,readyState:i}=this.#e,s=this.#b;if(this.#b=void 0,!(i>=HTMLMediaElement.HAVE_FUTURE_DATA))for(let r=0;r<e.length;r++){if(e.start(r)>t)return this.#k(e.start(r)+.001);if(!(e.end(r)<=t+A)){this.#b=s??performance.now(),performance.now()-this.#b>be&&!this.#e.seeking&&this.#k(t+A/2);return}}}#k(e){this.#y=performance.now(),this.#t.handleSeek(),this.#e.currentTime=e}#R(){this.#s=this.#e.requestVideoFrameCallback((e,{mediaTime:t})=>{this.#R(),this.#A(t)})}#P(e){let[t]=this.#n;if(!this.#h||!t)return;let{captureTimeMs:i,reason:s}=this.#h;this.#h=void 0;let o=((this.#n.findLast(({startSeconds:d})=>d<=e)??t).captureTimeMs-i)/1e3;o>ge&&(t.gap={seconds:o,reason:t.gap?.reason??s})}#A(e){let t=this.#n;if(this.#r?.isStarted){for(this.#P(e);t[0]&&(t[0].gap&&this.#i.handleGap(t[0].gap),t[0].gap=void 0,!(!t[1]||t[1].startSeconds>e));)t.shift();t[0]&&this.#i.handleDisplayed(t[0].captureTimeMs)}}}});function Q({state:n,reason:e}){return(e&&at[e])??ot[n]}function U(n,e){return`Gap: ${n<1?"under 1":Math.round(n)} s ${dt[e]??"missing"}`}function we(n){return`The streamer's signatures are valid. ${n?"Later revocations and the C2PA credentials":"Later revocations"} are not checked; gust verify checks them.`}function _e(n,e=n){return n==="auto"?e===n?"Auto":`Auto (${e})`:e===n?n:`${e} \u2192 ${n}`}function ve(n,e){return n==="live"?`${(Math.ceil(e/100)/10).toFixed(1)} s delay`:n==="rewind"?`${ee(e/1e3)} behind`:""}function ee(n){let e=Math.floor(n),[t,i]=[Math.floor(e/3600),Math.floor(e/60)%60],s=r=>String(r).padStart(2,"0");return`${t?`${t}:${s(i)}`:i}:${s(e%60)}`}var ot,at,dt,H=h(()=>{"use strict";ot={idle:["Idle","No channel is selected."],starting:["Starting"],live:["Verified live"],rewind:["Verified replay"],file:["Verified recording"],paused:["Paused"],stalled:["Stalled","No verified video is arriving. Playback resumes automatically."],ended:["Ended","The streamer ended this broadcast."],revoked:["Key revoked","The streamer revoked the key that signed this video. Playback resumes with a new key."],compromised:["Compromised","Two conflicting streams were signed with this channel's keys. Nothing plays until the streamer revokes them."],error:["Cannot play","The player failed."]},at={not_live_yet:["Not live yet","Playback starts when the streamer goes live. If they are live already, check the link."],streamer_offline:["Streamer offline","The stream stopped without being ended. Playback resumes if it returns."],encoder_stopped:["No video","The streamer is connected, but their encoder is sending nothing."],retired:["Channel retired","The streamer closed this channel permanently."],not_admitted:["Channel not admitted","This network does not carry the channel. Check the link."],unconfirmed:["Checking the key","Too few relays have answered to rule out a revocation."],relays_busy:["Relays busy","The relays are full. The player keeps trying."],unreachable:["No connection","No relay is reachable. Check your connection, and that the link is complete."],holders_unreachable:["Replay unavailable","The relays that hold this video do not answer."],slow_connection:["Connection too slow","The stream needs more bandwidth than your connection delivers."],delayed:["Stalled","The video is arriving too late to be proven live."],awaiting_keyframe:["Waiting for a picture","Playback starts at the stream's next keyframe."],wrong_clock:["Wrong clock","This device's clock differs from the network's. Correct it to watch."],not_video:["Not browser video","This channel carries a byte stream, not video from an encoder. Play it with gust watch."],unsupported_codec:["Cannot play","This browser cannot decode the video. Try another browser."],invalid_link:["Invalid link","The link is incomplete or mistyped. Copy all of it again."],invalid_file:["Not verified","This file could not be proven authentic."],unplayable_file:["Not browser video","The signatures are valid, but this recording cannot be played as video."],load_failed:["Cannot play","The player could not be downloaded. Check your connection."]},dt={late:"skipped to return to live",encoder:"while the encoder was disconnected",restart:"between two broadcasts",revoked:"signed by a revoked key",compromised:"while the channel was compromised",undecodable:"that this browser could not decode"}});function Te(n){return E.isSupported(n.replace(/,[^"]*/,""))}var Se,lt,ct,P,Ee=h(()=>{"use strict";Z();ye();V();H();Se=3,lt=2e3,ct=5e3,P=class{#e;#i;#t;#o={startMs:performance.now()};#s={};#r;#n;#d;#h="auto";#f;#l=[];#p=!1;constructor(e,t,i){this.#e=i,this.#i=new I(t,s=>this.#u(s)),this.#t=new B(e,{handleDisplayed:s=>{this.#n=s/1e3,this.#i.updateViewer(r=>r.handleDisplayed(s))},handleGap:({seconds:s,reason:r})=>this.#M(s,r)})}get link(){return this.#i.link}updateStatus(){let e=this.#t;this.#S(),this.#v(),this.#i.updateViewer();let t=this.#i.getStatus(),i=t.state==="ended";i&&e.endStream(),(!t.isSeeking||i)&&e.updatePosition();let[s,r]=this.#c(t);return s==="ended"&&t.range?.hasEnded&&this.#m(void 0),{...this.#s,state:s,reason:r,warning:r==="unsupported_codec"?this.#r:void 0,channel:t.channel,name:t.name,title:t.title,renditions:t.renditions.filter(o=>!this.#l.includes(o)),rendition:e.rendition,selectedRendition:this.#T(),delayMs:t.range?.hasEnded?void 0:t.lagMs,hasMedia:e.hasMedia,isAudioOnly:e.isAudioOnly,isPaused:s==="paused",isRewound:this.#o.target!==void 0&&!t.range?.hasEnded,targetBufferSeconds:e.targetBufferSeconds,timeline:this.#g(t)}}setPaused(e){this.#t.setPaused(e),this.#S()}seekTo(e=1/0){let t=this.#i.getStatus(),i=this.#g(t),s=i!==void 0&&e<i.current,r=s||t.range?.hasEnded?0:Se;if(!i||e>=i.last-r)return this.#b(t.channel);let o=Math.min(i.current-(this.#n??1/0),Se);this.#y(Math.floor(Math.max(e-Math.max(o,0),i.first)),s)}replay(){let{range:e}=this.#i.getStatus();e&&(this.#_(e.broadcastStart),this.#t.setPaused(!1),this.#i.updateViewer(t=>t.replayShow()))}selectRendition(e){let t=e!==this.#h;this.#h=e,this.#E(),t&&this.#w()}answerRaid(e){let t=this.#s.raidChannel;this.#s.raidChannel=void 0,!(!t||!e)&&(this.#s={},this.#r=void 0,this.#b(t),this.#e.handleNotice("Raid: you are now watching a different streamer"),this.#e.handleRaid())}close(){this.#t.close(),this.#i.close()}#c({state:e,reason:t}){if(t==="retired")return["revoked",t];let i=this.#o.target!==void 0,s=i&&this.#t.hasUnplayedMedia,r=l=>e===l||t===l&&!this.#t.hasPlayed;if(r("compromised"))return["compromised"];if(r("revoked")&&!s)return["revoked"];if(this.#r)return["error","unsupported_codec"];if(t==="not_video")return["error",t];if(this.#t.isPaused)return["paused"];if(i&&this.#t.isAdvancing)return["rewind"];if(!i&&e==="live")return["live"];let o=performance.now()-this.#o.startMs<ct;return i&&o&&!this.#t.hasPlayed?["starting"]:e==="ended"&&!s||t==="ended"&&!i?["ended"]:t!==void 0&&!["paused","ended","revoked"].includes(t)?["stalled",t]:[e==="starting"&&!i?"starting":"stalled"]}#g({range:e}){if(!e)return;let{first:t,last:i}=e,r=this.#o.target===void 0&&!this.#t.isPaused?i:this.#n??this.#o.target??i;return{first:t,last:i,current:Math.min(Math.max(r,t),i)}}#m(e){this.#o={target:e,startMs:performance.now()},this.#t.isFollowingEdge=e===void 0}#b(e){this.#_(void 0),this.#t.setPaused(!1),this.#i.updateViewer(t=>t.watchChannel(e))}#y(e,t){this.#_(e),this.#i.updateViewer(i=>i.seekTo(e,t))}#w(){if(this.#o.target===void 0)return;let e=this.#n?this.#n+.001:this.#o.target;this.#m(e),this.#t.interruptMedia("unavailable"),this.#i.updateViewer(t=>t.seekTo(e,!1))}#_(e){this.#m(e),this.#n=this.#d=void 0,this.#t.resetPosition()}#v(){this.#p!==this.#t.isBufferFull&&(this.#p=!this.#p,this.#i.updateViewer(e=>e.setPaused(this.#p)))}#T(){return this.#f?.includes(this.#h)===!1?"auto":this.#h}#E(){let[e,t]=[this.#T(),this.#l.at(-1)];this.#i.updateViewer(i=>i.selectRendition(e,t))}#S(){if(this.#t.isPaused)return void(this.#d??=performance.now());let e=performance.now()-(this.#d??1/0);if(this.#d=void 0,e<lt||this.#o.target!==void 0)return;let{channel:t,range:i}=this.#i.getStatus();if(i?.hasEnded&&this.#n&&this.#t.hasUnplayedMedia)return this.#m(this.#n),this.#w();this.#t.hasPlayed&&this.#M(e/1e3,"late"),this.#b(t)}#u(e){switch(e.kind){case"fragment":return this.#a(e.fragment),this.#v();case"renditions":return this.#l=e.types.filter(([,t])=>t.startsWith("video/")&&!Te(t)).map(([t])=>t),this.#f=e.types.map(([t])=>t),this.#E();case"flush":return e.reason?(this.#t.interruptMedia(e.reason),this.#w()):this.#t.discardMedia();case"conflict":this.#s.proof=new Blob([e.proof],{type:"application/octet-stream"});return;case"rejected":this.#s.rejectedCount=(this.#s.rejectedCount??0)+1;return;case"raidWithdrawn":return this.answerRaid(!1);case"raid":this.#s.raidChannel=e.channel,this.#o.target===void 0&&!this.#t.isPaused&&this.answerRaid(!0);return}}#a(e){let{mimeType:t}=e;if(this.#r=void 0,E.isSupported(t))return this.#t.pushFragment(e);Te(t)?e.init&&(this.#e.handleNotice("This browser cannot decode the stream's sound"),this.#i.updateViewer(i=>i.removeAudio())):this.#r=t}#M(e,t){this.#s.gapCount=(this.#s.gapCount??0)+1,this.#e.handleNotice(U(e,t))}}});var G,Me=h(()=>{"use strict";H();G=class{#e;#i;#t;#o;#s=0;#r=-1;constructor(e,t,i){this.#e=e,this.#i=t,this.#t=i,this.#o={channel:t.channel,title:`Recorded ${new Date(t.firstSequence*1e3).toLocaleString()}`,gapCount:t.gaps.length,disclaimer:we(t.isClip)},!t.mediaError&&(e.onended=()=>{let s=t.sections[this.#r+1];s&&this.#n(s.startSeconds,!1)},this.#n(0,!1),e.playbackRate=1)}updateStatus(){let{duration:e,error:t,paused:i,readyState:s,videoWidth:r}=this.#e,{gaps:o,mediaError:d,sections:l}=this.#i;if(d)return{...this.#o,state:"error",reason:"unplayable_file",warning:d};let{baseSeconds:u}=l[this.#r],p=u+this.#e.currentTime,g=e&&this.#r===l.length-1?u+e:l.at(-1).endSeconds;for(let[_,C]of o)_>this.#s&&_<=p&&this.#t(U(C.seconds,C.reason));return this.#s=p,t?{...this.#o,state:"error",reason:"unsupported_codec",warning:t.message}:{...this.#o,state:"file",isPaused:i,hasMedia:s>0,isAudioOnly:s>0&&r===0,timeline:{first:0,current:p,last:g}}}setPaused(e){e?this.#e.pause():this.#e.play().catch(()=>{})}seekTo(e=this.updateStatus().timeline?.last??0){this.#s=e,this.#n(Math.max(e,0),this.#e.paused)}replay(){this.seekTo(0),this.setPaused(!1)}close(){this.#e.onended=null,URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}#n(e,t){let{movie:i,sections:s}=this.#i,r=s.filter(({startSeconds:d})=>d<=e).length-1,o=s[r];o&&(r!==this.#r&&(this.#r=r,URL.revokeObjectURL(this.#e.src),this.#e.src=URL.createObjectURL(new Blob([i,o.moov],{type:i.type})),this.setPaused(t)),this.#e.currentTime=e-o.baseSeconds)}}});async function ke(n){let e=new URLSearchParams(n.split("?").slice(1).join("?")).getAll("seed"),t=new Set([new URL("seeds.txt",import.meta.url).href,...e.filter(r=>/^https?:/i.test(r)).slice(0,8)]),i=new AbortController;return setTimeout(()=>i.abort(),1500),(await Promise.allSettled([...t].map(async r=>{let o=await fetch(r,{signal:i.signal,credentials:"omit"});if(!o.ok)return"";let d=await o.text();return setTimeout(()=>i.abort(),250),d.slice(0,1048576)}))).flatMap(r=>r.status==="fulfilled"?[r.value]:[])}var xe=h(()=>{"use strict"});var Ae,Re=h(()=>{Ae=`:host {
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

#disclaimer {
  margin: 0;
  padding: 0 12px 8px;
  color: var(--muted);
  font-size: 12px;
}

/* With every control shown, one row would leave the timeline under 120 px. */
@container (width < 800px) {
  #controls {
    flex-wrap: wrap;
  }
  #timeline {
    order: -1;
    flex-basis: calc(100% - 20px);
    height: 24px;
  }
  #time {
    margin-right: auto;
  }
  #mute {
    margin-left: auto;
  }
  #volume {
    width: 56px;
  }
  #channel {
    font-size: 11px;
  }
}
@container (width < 640px) {
  #volume {
    display: none;
  }
}
@container (width < 520px) {
  #delay,
  #identicon {
    display: none;
  }
}
`});var Ce,Pe=h(()=>{Ce=`<div id="frame" tabindex="0" role="group" aria-label="Video player">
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
    <p id="disclaimer" hidden></p>
  </div>
</div>
`});var Le,W,Oe=h(()=>{"use strict";Le="gust.1/sound",W=class{#e;constructor(e){this.#e=e;try{let t=JSON.parse(localStorage.getItem(Le));Object.assign(e,{volume:t.volume,muted:t.muted})}catch{}}get level(){return this.#e.muted?0:this.#e.volume}setLevel(e){e>0&&(this.#e.volume=Math.min(e,1)),this.setMuted(e<=0)}setMuted(e){this.#e.muted=e;try{localStorage.setItem(Le,JSON.stringify({volume:this.#e.volume,muted:e}))}catch{}}}});var ft,te,pt,mt,gt,j,Fe=h(()=>{"use strict";Re();Pe();Oe();H();ft=5e3,te=10,pt=1e3,mt=50,gt=3e3,j=class{video;sound;#e;#i;#t;#o;#s={state:"idle"};#r=!1;#n={delayMs:0,timeMs:-1/0};#d=0;#h;constructor(e,t){this.#e=e,this.#t=t,this.#i=e.attachShadow({mode:"open",delegatesFocus:!0}),this.#i.innerHTML=Ce;let i=new CSSStyleSheet;i.replaceSync(Ae),this.#i.adoptedStyleSheets=[i],this.video=this.#a("video"),this.sound=new W(this.video),this.#o=this.#a("timeline"),this.#f()}renderStatus(e){let t=this.#s,i=this.#i.activeElement;this.#s=e;let{state:s,gapCount:r=0}=e;s!==this.#e.getAttribute("state")&&this.#e.setAttribute("state",s),e.channel!==t.channel&&this.#E(e.channel??""),e.proof!==t.proof&&this.#S(e.proof),this.#u("channel",e.channel??""),this.#u("name",e.name??""),this.#u("title",e.title??""),this.#u("label",Q(e)[0]),this.#u("gaps",r===0?"":r===1?"1 gap":`${r} gaps`),this.#u("raid-channel",e.raidChannel??""),this.#a("raid").hidden=!e.raidChannel,this.#w(e),this.#_(e),this.#v(e),this.#T(e,t),this.#u("disclaimer",e.disclaimer??""),this.#b(e,t),i?.closest("[hidden], :disabled")&&this.#y();let o=performance.now(),l=["live","rewind","file"].includes(s)&&!e.isPaused&&o-this.#d>gt;this.#a("frame").classList.toggle("inactive",l)}showNotice(e){this.#u("notice",e),clearTimeout(this.#h),this.#h=window.setTimeout(()=>this.#u("notice",""),ft)}#f(){let e=this.#t,t={pause:()=>this.#p(),video:()=>this.#p(),overlay:()=>this.#s.isPaused&&this.#p(),rewind:()=>this.#m(-te),live:()=>e.seekTo(),replay:()=>e.replay(),retry:()=>e.reload(),"raid-accept":()=>e.answerRaid(!0),"raid-decline":()=>e.answerRaid(!1),mute:()=>this.#c(),fullscreen:()=>this.#g()};for(let[d,l]of Object.entries(t))this.#a(d).addEventListener("click",l);this.video.ondblclick=()=>this.#g(),this.#a("fullscreen").hidden=!document.fullscreenEnabled;let i=this.#o;i.oninput=()=>this.#r=!0,i.onchange=()=>{this.#r=!1,i.valueAsNumber>=Number(i.max)?e.seekTo():e.seekTo((this.#s.timeline?.first??0)+i.valueAsNumber)};for(let d of["pointerup","pointercancel","blur"])i.addEventListener(d,()=>setTimeout(()=>this.#r=!1));let s=this.#a("volume");s.oninput=()=>this.sound.setLevel(s.valueAsNumber);let r=this.#a("quality");r.onchange=()=>e.selectRendition(r.value);let o=this.#a("frame");o.onclick=({detail:d,target:l})=>{d>0&&l.closest("button")&&this.#y()},o.onkeydown=d=>this.#l(d);for(let d of["pointermove","pointerdown","keydown"])o.addEventListener(d,()=>this.#d=performance.now())}#l(e){let t=e.target,i=t.id==="quality"&&!/^[a-z]$/i.test(e.key)||e.key===" "&&t.localName==="button"||e.key.length>1&&t.id==="volume",r={" ":()=>this.#p(),k:()=>this.#p(),m:()=>this.#c(),f:()=>this.#g(),arrowleft:()=>this.#m(-te),arrowright:()=>this.#m(te),home:()=>this.#m(-1/0),end:()=>this.#t.seekTo()}[e.key.toLowerCase()];!r||i||e.ctrlKey||e.metaKey||e.altKey||(e.preventDefault(),r())}#p(){this.#s.state==="ended"?this.#t.replay():this.#t.setPaused(!this.#s.isPaused)}#c(){this.sound.setMuted(this.sound.level>0)}#g(){document.fullscreenElement?document.exitFullscreen():document.fullscreenEnabled&&this.#e.requestFullscreen()}#m(e){let{timeline:t}=this.#s;!t||e>0&&t.current>=t.last||this.#t.seekTo(Math.max(t.current+e,t.first))}#b(e,t){let[i,s]=[(e.delayMs??0)+mt,performance.now()],r=s-this.#n.timeMs>pt;e.state===t.state&&!r&&i<=this.#n.delayMs||(this.#n={delayMs:i,timeMs:s},this.#u("delay",e.delayMs===void 0?"":ve(e.state,i)))}#y(){this.#a("frame").focus({preventScroll:!0})}#w(e){let{state:t,reason:i,warning:s,hasMedia:r,isAudioOnly:o,proof:d,timeline:l}=e,[u,p]=Q(e),w=e.isPaused?"Press play to watch.":"Waiting for verified video.",g=p??(r?void 0:w);this.#a("overlay").hidden=g===void 0&&!o,this.#u("overlay-title",g===void 0?"Audio only":u),this.#u("overlay-detail",g??""),this.#u("overlay-cause",s??""),this.#a("proof").hidden=t!=="compromised"||!d;let _=t==="ended"||i==="streamer_offline"||t==="revoked"&&!i;this.#a("replay").hidden=!_||!l,this.#a("retry").hidden=i!=="load_failed"&&(t!=="error"||!!i)}#_({state:e,isPaused:t,isRewound:i}){this.#a("pause").ariaPressed=String(t===!0||e==="ended"),this.#a("mute").ariaPressed=String(this.sound.level===0),this.#a("volume").valueAsNumber=this.sound.level,this.#a("live").hidden=!i}#v({timeline:e}){let t=this.#o;this.#a("rewind").disabled=t.disabled=!e;let{first:i,current:s,last:r}=e??{first:0,current:0,last:0};this.#r||Object.assign(t,{max:r-i,value:s-i});let[o,d]=[t.valueAsNumber,r-i].map(ee);this.#u("time",e?`${o} / ${d}`:""),t.ariaValueText=`${o} of ${d}`}#T({renditions:e=[],rendition:t,selectedRendition:i="auto"},s){let r=this.#a("quality");r.hidden=e.length===0,e.join()!==(s.renditions??[]).join()&&r.replaceChildren(...["auto",...e].map(o=>new Option(o,o))),r.value!==i&&e.length>0&&(r.value=i);for(let o of r.options){let d=_e(o.value,o.selected?t:void 0);o.text!==d&&(o.text=d)}}#E(e){let t=this.#a("identicon").getContext("2d"),i=s=>e.charCodeAt(e.length-1-s);t.clearRect(0,0,5,5),t.fillStyle=`hsl(${i(15)*i(16)} 75% 68%)`;for(let s=0;s<15;s++){if(i(s)%2!==1)continue;let[r,o]=[s%3,Math.floor(s/3)];t.fillRect(r,o,1,1),t.fillRect(4-r,o,1,1)}}#S(e){let t=this.#a("proof");URL.revokeObjectURL(t.href),t.href=e?URL.createObjectURL(e):""}#u(e,t){let i=this.#a(e);i.textContent!==t&&(i.textContent=t),i.hidden=t===""}#a(e){return this.#i.getElementById(e)}}});var Ie={};De(Ie,{GustPlayerElement:()=>z});var bt,z,Ne=h(()=>{"use strict";Ee();Me();J();xe();V();F();Fe();bt=40,z=class extends HTMLElement{static observedAttributes=["src","only-relay"];#e=new j(this,{setPaused:e=>e?this.pause():this.play(),seekTo:e=>this.seekTo(e),replay:()=>this.#d(e=>e.replay()),reload:()=>this.load(),answerRaid:e=>this.#s?.answerRaid(e),selectRendition:e=>this.selectRendition(e)});#i;#t={state:"idle"};#o=new AbortController;get status(){return this.#t}get src(){return this.getAttribute("src")??""}set src(e){this.setAttribute("src",e)}get currentSrc(){return this.#s?.link??""}get muted(){return this.#e.video.muted}set muted(e){this.#e.video.muted=e}get volume(){return this.#e.video.volume}set volume(e){this.#e.video.volume=e}get#s(){return this.#i instanceof P?this.#i:void 0}play(){this.#d(e=>e.setPaused(!1))}pause(){this.#d(e=>e.setPaused(!0))}seekTo(e){this.#d(t=>t.seekTo(e))}selectRendition(e){this.#d(()=>this.#s?.selectRendition(e))}load(){let e=this.src;e&&this.isConnected?this.#n(()=>this.#r(e)):this.#f({state:"idle"})}openFile(e){return this.#n(async t=>{let i=await ce(e,t);return()=>new G(this.#e.video,i,s=>this.#e.showNotice(s))})}connectedCallback(){for(let e of["src","muted","volume"]){let t=Object.getOwnPropertyDescriptor(this,e);t&&Reflect.deleteProperty(this,e)&&Reflect.set(this,e,t.value)}this.load()}disconnectedCallback(){this.load()}attributeChangedCallback(){this.load()}async#r(e){let t=this.getAttribute("only-relay"),i=N().then(()=>de(e)),s=e.startsWith("gust://")?Promise.resolve(e):i,[r,o]=await Promise.all([i,t?[]:s.then(ke)]);return()=>new P(this.#e.video,{link:r,onlyRelay:t,seedLists:o},{handleNotice:d=>this.#e.showNotice(d),handleRaid:()=>this.dispatchEvent(new Event("raid"))})}async#n(e){this.#f({state:"starting"});let{signal:t}=this.#o=new AbortController;try{let r=await e(t);if(t.aborted)return;this.#i=r()}catch(r){t.aborted||this.#h(r);return}let i=()=>this.#d(),s=setInterval(i,bt);t.addEventListener("abort",()=>clearInterval(s)),document.addEventListener("visibilitychange",i,{signal:t}),i()}#d(e){try{if(!this.#i)return;e?.(this.#i),this.#l(this.#i.updateStatus())}catch(t){this.#h(t)}}#h(e){this.#f({state:"error",reason:e instanceof f?e.reason:void 0,warning:e instanceof Error?e.message:String(e)})}#f(e){this.#o.abort(),this.#i?.close(),this.#i=void 0,this.#l(e)}#l(e){let t=e.state!==this.#t.state||e.reason!==this.#t.reason;this.#t=e,this.#e.renderStatus(e),t&&this.dispatchEvent(new Event("statechange"))}};customElements.define("gust-player",z)});J();"document"in globalThis?await Promise.resolve().then(()=>(Ne(),Ie)):he();
