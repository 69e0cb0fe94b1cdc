var je=Object.defineProperty;var h=(s,e,t)=>()=>{if(t)throw t[0];try{return s&&(e=s(s=0)),e}catch(i){throw t=[i],i}};var $e=(s,e)=>{for(var t in e)je(s,t,{get:e[t],enumerable:!0})};function ce(s){let e,t;try{let r=b(s,d.__wbindgen_malloc,d.__wbindgen_realloc),o=c,a=d.normalizeLink(r,o);var i=a[0],n=a[1];if(a[3])throw i=0,n=0,f(a[2]);return e=i,t=n,_(i,n)}finally{d.__wbindgen_free(e,t,1)}}function he(s){let e=Y(s,d.__wbindgen_malloc),t=c,i=d.verifyFile(e,t);if(i[2])throw f(i[1]);return f(i[0])}function ze(){return{__proto__:null,"./gust_wasm_bg.js":{__proto__:null,__wbg_Error_02b8ce375795f720:function(e,t){return Error(_(e,t))},__wbg_String_8564e559799eccda:function(e,t){let i=String(t),n=b(i,d.__wbindgen_malloc,d.__wbindgen_realloc),r=c;w().setInt32((e>>>0)+4,r,!0),w().setInt32((e>>>0)+0,n,!0)},__wbg___wbindgen_string_get_034cf9622094c65b:function(e,t){let i=t,n=typeof i=="string"?i:void 0;var r=O(n)?0:b(n,d.__wbindgen_malloc,d.__wbindgen_realloc),o=c;w().setInt32((e>>>0)+4,o,!0),w().setInt32((e>>>0)+0,r,!0)},__wbg___wbindgen_throw_5fdf39e2e70b75b3:function(e,t){throw new Error(_(e,t))},__wbg_from_f741e2e8467abdf2:function(e){return Array.from(e)},__wbg_getItem_abf1b245fdb46593:function(){return le(function(e,t,i){let n=localStorage.getItem(_(t,i));var r=O(n)?0:b(n,d.__wbindgen_malloc,d.__wbindgen_realloc),o=c;w().setInt32((e>>>0)+4,o,!0),w().setInt32((e>>>0)+0,r,!0)},arguments)},__wbg_new_5171a2fe04949f0c:function(e){return new Uint8Array(e)},__wbg_new_5c129466051b228f:function(){return new Object},__wbg_new_60348465cee0d6ac:function(){return new Array},__wbg_now_7fcb5ee350f9712c:function(){return Date.now()},__wbg_now_a5a2373c50191336:function(){return performance.now()},__wbg_setItem_81d6b6f1c396357f:function(){return le(function(e,t,i,n){localStorage.setItem(_(e,t),_(i,n))},arguments)},__wbg_set_8d34fee8070a4c9f:function(e,t,i){e[t>>>0]=i},__wbg_set_e4b9a833d288759a:function(e,t,i){e[t]=i},__wbg_static_accessor_USER_AGENT_8a7da17a44944a12:function(e){let t=navigator.userAgent,i=b(t,d.__wbindgen_malloc,d.__wbindgen_realloc),n=c;w().setInt32((e>>>0)+4,n,!0),w().setInt32((e>>>0)+0,i,!0)},__wbindgen_generic_0000000000000001:function(e){return e},__wbindgen_generic_0000000000000002:function(e,t){return Ke(e,t)},__wbindgen_generic_0000000000000003:function(e,t){return _(e,t)},__wbindgen_generic_0000000000000004:function(e){return BigInt.asUintN(64,e)},__wbindgen_init_externref_table:function(){let e=d.__wbindgen_externrefs;e.set(0,void 0),e.set(1024,void 0),e.set(1025,null),e.set(1026,!0),e.set(1027,!1)}}}}function ue(s){let e=d.__externref_table_alloc();return d.__wbindgen_externrefs.set(e,s),e}function Ke(s,e){return s=s>>>0,E().subarray(s/1,s/1+e)}function w(){return(T===null||T.buffer.detached===!0||T.buffer.detached===void 0&&T.buffer!==d.memory.buffer)&&(T=new DataView(d.memory.buffer)),T}function _(s,e){if(s=s>>>0,e<=12){let t=E(),i=s+e,n="",r=s;for(;r+4<=i;r+=4){let o=t[r],a=t[r+1],l=t[r+2],u=t[r+3];if((o|a|l|u)>127)break;n+=String.fromCharCode(o,a,l,u)}for(;r<i&&!(t[r]>127);r++)n+=String.fromCharCode(t[r]);if(r===i)return n}return Ye(E().subarray(s,s+e))}function E(){return(R===null||R.byteLength===0)&&(R=new Uint8Array(d.memory.buffer)),R}function le(s,e){try{return s.apply(this,e)}catch(t){let i=ue(t);return d.__wbindgen_exn_store(i),null}}function O(s){return s==null}function Y(s,e){let t=e(s.length*1,1)>>>0;return E().set(s,t/1),c=s.length,t}function qe(s,e){let t=e(s.length*4,4)>>>0;for(let i=0;i<s.length;i++){let n=ue(s[i]);w().setUint32(t+4*i,n,!0)}return c=s.length,t}function b(s,e,t){if(t===void 0){let a=A.encode(s),l=e(a.length,1)>>>0;return E().subarray(l,l+a.length).set(a),c=a.length,l}let i=s.length,n=e(i,1)>>>0,r=E(),o=0;for(;o<i;o++){let a=s.charCodeAt(o);if(a>127)break;r[n+o]=a}if(o!==i){o!==0&&(s=s.slice(o)),n=t(n,i,i=o+s.length*3,1)>>>0;let a=E().subarray(n+o,n+i),l=A.encodeInto(s,a);o+=l.written,n=t(n,i,o,1)>>>0}return c=o,n}function f(s){let e=d.__wbindgen_externrefs.get(s);return d.__externref_table_dealloc(s),e}function Ye(s){return X+=s.length,X>=Xe&&(L=new TextDecoder("utf-8",{ignoreBOM:!0}),L.decode(),X=s.length),L.decode(s)}function Ze(s,e){return Qe=s,d=s.exports,Je=e,T=null,R=null,d.__wbindgen_start(),d}async function et(s,e){if(typeof Response=="function"&&s instanceof Response){if(!s.ok)throw new Error(`failed to fetch Wasm: ${s.status} ${s.statusText} fetching '${s.url}'`);if(typeof WebAssembly.instantiateStreaming=="function")try{return await WebAssembly.instantiateStreaming(s,e)}catch(n){if(t(s.type)&&s.headers.get("Content-Type")!=="application/wasm")console.warn("`WebAssembly.instantiateStreaming` failed because your server does not serve Wasm with `application/wasm` MIME type. Falling back to `WebAssembly.instantiate` which is slower. Original error:\n",n);else throw n}let i=await s.arrayBuffer();return await WebAssembly.instantiate(i,e)}else{let i=await WebAssembly.instantiate(s,e);return i instanceof WebAssembly.Instance?{instance:i,module:s}:i}function t(i){switch(i){case"basic":case"cors":case"default":return!0}return!1}}async function fe(s){return d!==void 0?d:(x===void 0&&(x=tt(s),x.catch(()=>{x=void 0})),x)}async function tt(s){s!==void 0&&(Object.getPrototypeOf(s)===Object.prototype?{module_or_path:s}=s:console.warn("using deprecated parameters for the initialization function; pass a single object instead")),s===void 0&&(s=new URL("gust_wasm_bg.wasm",import.meta.url));let e=ze();(typeof s=="string"||typeof Request=="function"&&s instanceof Request||typeof URL=="function"&&s instanceof URL)&&(s=fetch(s));let{instance:t,module:i}=await et(await s,e);return Ze(t,i)}var k,de,T,R,L,Xe,X,A,c,Je,Qe,d,x,J=h(()=>{"use strict";k=class{__destroy_into_raw(){let e=this.__wbg_ptr;return this.__wbg_ptr=0,de.unregister(this),e}free(){let e=this.__destroy_into_raw();d.__wbg_browserviewer_free(e,0)}getStatus(){let e=d.browserviewer_getStatus(this.__wbg_ptr);if(e[2])throw f(e[1]);return f(e[0])}handleClose(e,t){d.browserviewer_handleClose(this.__wbg_ptr,e,t)}handleDisplayed(e){d.browserviewer_handleDisplayed(this.__wbg_ptr,e)}handleMessage(e,t){let i=+e,n=Y(t,d.__wbindgen_malloc),r=c;d.browserviewer_handleMessage(this.__wbg_ptr,i,n,r)}handleOpen(e){d.browserviewer_handleOpen(this.__wbg_ptr,e)}handleTimeout(){d.browserviewer_handleTimeout(this.__wbg_ptr)}get link(){let e,t;try{let i=d.browserviewer_link(this.__wbg_ptr);return e=i[0],t=i[1],_(i[0],i[1])}finally{d.__wbindgen_free(e,t,1)}}constructor(e,t,i,n,r){let o=+r,a,l,u,m,v,y,g,S;try{a=b(e,d.__wbindgen_malloc,d.__wbindgen_realloc),l=c,u=O(t)?0:b(t,d.__wbindgen_malloc,d.__wbindgen_realloc),m=c,v=Y(i,d.__wbindgen_malloc),y=c,g=qe(n,d.__wbindgen_malloc),S=c}catch(We){throw g&&(d.__externref_drop_slice(g,S),d.__wbindgen_free(g,S*4,4)),v&&d.__wbindgen_free(v,y*1,1),u&&d.__wbindgen_free(u,m*1,1),a&&d.__wbindgen_free(a,l*1,1),We}let q=d.browserviewer_new(a,l,u,m,v,y,g,S,o);if(q[2])throw f(q[1]);return this.__wbg_ptr=q[0],de.register(this,this.__wbg_ptr,this),this}pollOutput(){let e=d.browserviewer_pollOutput(this.__wbg_ptr);if(e[2])throw f(e[1]);return f(e[0])}removeAudio(){d.browserviewer_removeAudio(this.__wbg_ptr)}replayShow(){let e=d.browserviewer_replayShow(this.__wbg_ptr);if(e[1])throw f(e[0])}seekTo(e,t){let i=d.browserviewer_seekTo(this.__wbg_ptr,e,t);if(i[1])throw f(i[0])}selectRendition(e,t){let i,n,r,o;try{i=b(e,d.__wbindgen_malloc,d.__wbindgen_realloc),n=c,r=O(t)?0:b(t,d.__wbindgen_malloc,d.__wbindgen_realloc),o=c}catch(a){throw r&&d.__wbindgen_free(r,o*1,1),i&&d.__wbindgen_free(i,n*1,1),a}d.browserviewer_selectRendition(this.__wbg_ptr,i,n,r,o)}setPaused(e){d.browserviewer_setPaused(this.__wbg_ptr,e)}takeFinalGap(){let e=d.browserviewer_takeFinalGap(this.__wbg_ptr);if(e[2])throw f(e[1]);return f(e[0])}watchChannel(e){let t=b(e,d.__wbindgen_malloc,d.__wbindgen_realloc),i=c,n=d.browserviewer_watchChannel(this.__wbg_ptr,t,i);if(n[1])throw f(n[0])}};Symbol.dispose&&(k.prototype[Symbol.dispose]=k.prototype.free);de=typeof FinalizationRegistry>"u"?{register:()=>{},unregister:()=>{}}:new FinalizationRegistry(s=>d.__wbg_browserviewer_free(s,1));T=null;R=null;L=new TextDecoder("utf-8",{ignoreBOM:!0});L.decode();Xe=2146435072,X=0;A=new TextEncoder;"encodeInto"in A||(A.encodeInto=function(s,e){let t=A.encode(s);return e.set(t),{read:s.length,written:t.length}});c=0});var p,F=h(()=>{"use strict";p=class extends Error{constructor(t,i){super(i instanceof Error?i.message:String(i));this.reason=t}reason}});async function me(s){let e=new URLSearchParams(s.split("?").slice(1).join("?")).getAll("seed"),t=new Set([new URL("seeds.txt",import.meta.url).href,...e.filter(r=>/^https?:/i.test(r)).slice(0,8)]),i=new AbortController;return setTimeout(()=>i.abort(),1500),(await Promise.allSettled([...t].map(async r=>{let o=await pe(r,i.signal),a=Number(/^pages browser (\d{1,3})\s*$/m.exec(o)?.[1]??1),l=new URL(`seeds-browser-${a}-${Q%a}.txt`,r).href,u=a>1?await pe(l,i.signal).catch(()=>o):o;return setTimeout(()=>i.abort(),250),u}))).flatMap(r=>r.status==="fulfilled"?[r.value]:[])}async function pe(s,e){let t=await fetch(s,{signal:e,credentials:"omit"});if(!t.ok)throw new Error(`${s} returned HTTP status ${t.status}`);return(await t.text()).slice(0,1048576)}var Q,Z=h(()=>{"use strict";Q=crypto.getRandomValues(new Uint8Array(1))[0]});function N(){return ee??=st().catch(s=>{throw ee=void 0,new p("load_failed",s)}),ee}async function st(){let s=await fetch(new URL("gust-player.wasm",import.meta.url));if(!s.ok)throw new Error(`gust-player.wasm has HTTP status ${s.status}`);let e=s.body.pipeThrough(new DecompressionStream("gzip")),t={"Content-Type":"application/wasm"};return fe({module_or_path:new Response(e,{headers:t})})}function ge(s){return te("invalid_link",()=>ce(s))}function be(s){return te("invalid_file",()=>he(s))}function te(s,e){try{return e()}catch(t){throw new p(s,t)}}var nt,ee,I,V=h(()=>{"use strict";J();J();F();Z();nt=1<<20;I=class{#e;#i;#t=new Map;#o=!1;constructor(e,t){let i=crypto.getRandomValues(new Uint8Array(32));this.#e=te("invalid_link",()=>new k(e.link,e.onlyRelay,i,e.seedLists,Q)),this.#i=t}get link(){return this.#e.link}getStatus(){return this.#e.getStatus()}updateViewer(e){e?.(this.#e),this.#e.handleTimeout();for(let t;!this.#o&&(t=this.#e.pollOutput());)t.kind==="connect"?this.#n(t.connection,t.url,t.protocol):t.kind==="send"?this.#a(t.connection,t.frame):t.kind==="close"?this.#s(t.connection):this.#i(t)}close(){this.#o=!0;for(let e of this.#t.keys())this.#s(e)}#n(e,t,i){let n;try{n=new WebSocket(t,i)}catch{this.#e.handleClose(e,!1);return}let r={socket:n,pendingFrames:[]};this.#t.set(e,r),n.binaryType="arraybuffer",n.onopen=()=>{r.pendingFrames?.forEach(o=>n.send(o)),r.pendingFrames=void 0,this.updateViewer(o=>o.handleOpen(e))},n.onmessage=({data:o})=>{let a=o instanceof ArrayBuffer?new Uint8Array(o):new Uint8Array;this.updateViewer(l=>l.handleMessage(e,a.subarray(0,nt)))},n.onclose=()=>{this.#t.delete(e),this.updateViewer(o=>o.handleClose(e,!r.pendingFrames))}}#a(e,t){let i=this.#t.get(e);i?.pendingFrames?i.pendingFrames.push(t):i?.socket.send(t)}#s(e){let t=this.#t.get(e)?.socket;t&&(this.#t.delete(e),t.onopen=t.onmessage=t.onclose=null,t.close())}}});async function ye(s,e){if(s.size>rt)throw new p("invalid_file","it exceeds 512 MiB; check it with `gust verify`");let t,i=()=>t?.terminate();e.addEventListener("abort",i);let n=await new Promise((r,o)=>{t=new Worker(import.meta.url,{type:"module"}),t.onmessage=({data:a})=>r(a),t.onerror=o,t.postMessage({file:s,storedItems:ot()})}).catch(()=>_e(s)).finally(i);if("reason"in n)throw new p(n.reason,n.message);return n}function we(){onmessage=async({data:{file:s,storedItems:e}})=>{Object.assign(globalThis,{localStorage:{getItem:t=>e.get(t)}}),postMessage(await _e(s))}}async function _e(s){try{let[e]=await Promise.all([s.arrayBuffer(),N()]),t=be(new Uint8Array(e));return{...t,movie:new Blob([t.movie],{type:"video/mp4"})}}catch(e){let{reason:t,message:i}=e instanceof p?e:new p("invalid_file",e);return{reason:t,message:i}}}function ot(){try{return new Map(Object.entries(localStorage))}catch{return new Map}}var rt,ie=h(()=>{"use strict";V();F();rt=512<<20});function Se({mimeType:s,orientation:e}){return`${s.split("/")[0]} ${s.includes(",")} ${e.join()}`}var ve,M,ne=h(()=>{"use strict";ve=window.ManagedMediaSource??window.MediaSource;M=class{#e;#i;#t;#o=new AbortController;#n=[];#a=[];#s;#r;#c;#u=!1;#p=!1;#l=!1;static isSupported(e){return ve?.isTypeSupported(e)??!1}constructor(e,t,i){this.#e=e,this.#s=t.mimeType,this.#r=Se(t),this.#t=i,this.#i=new ve;let n={once:!0,signal:this.#o.signal};this.#i.addEventListener("sourceopen",()=>this.#g(),n),e.disableRemotePlayback=!0,e.src=URL.createObjectURL(this.#i)}isCompatible(e){return Se(e)===this.#r}get isStarted(){return this.#p}startAt(e){this.#p=!0,this.#e.currentTime=e,this.#h()}appendFragment(e){e.init&&(e.hasNewInit&&this.#u&&this.#n.push({mimeType:e.mimeType}),(e.hasNewInit||!this.#u)&&this.#n.push(e.init),this.#u=!0,this.#a.push(e.startSeconds+2)),this.#n.push(e.data),this.#l=!1,this.#h()}endStream(){this.#l||(this.#l=!0,this.#n.push("end"),this.#h())}detach(){this.#o.abort(),URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}#g(){this.#c=this.#i.addSourceBuffer(this.#s),this.#i.setLiveSeekableRange(0,1e9),this.#c.timestampOffset=2;let e={signal:this.#o.signal};this.#c.addEventListener("updateend",()=>this.#h(),e),this.#e.addEventListener("error",()=>this.#m(this.#e.error?.message),e),this.#h()}#h(){let e=this.#c;if(!(!this.#p||!e||e.updating))try{if(this.#b(e))return;for(;!e.updating&&this.#n.length>0;){let t=this.#n.shift();t instanceof Uint8Array?e.appendBuffer(t):t!=="end"?e.changeType(t.mimeType):this.#i.readyState==="open"&&this.#i.endOfStream()}}catch(t){this.#m(t)}}#m(e){console.warn("gust-player: cannot play media:",e),this.#t()}#b(e){let[,t]=this.#a;return t===void 0||t>this.#e.currentTime-10||e.buffered.length===0?!1:(this.#a.shift(),e.remove(0,t-.25),e.updating)}}});var D,Te=h(()=>{"use strict";D=class{#e=.35;#i;#t=1;get targetSeconds(){return this.#e}handleUnderrun(){this.#e=Math.min(this.#e*1.6,2.5)}handleSeek(){this.#i=void 0}updateRate(e,t){let i=Math.exp(-t/120);this.#e=Math.max(this.#e*i,.35);let n=1-Math.exp(-t/.5);this.#i??=e,this.#i+=n*(e-this.#i);let r=this.#i/this.#e-1;return r>1?this.#t=1.3:r>.3?this.#t=1.1:r<-.3?this.#t=.9:Math.sign(r)!==Math.sign(this.#t-1)&&(this.#t=1),this.#t}}});var U,Ee=h(()=>{"use strict";U=class{#e=1/0;#i=-1/0;#t=0;#o=0;#n=0;#a=0;handleFrame(e,t,i){let n=this.#s(),r=t-this.#n<=e.length||i-this.#a>=e.length;if([this.#n,this.#a]=[t,i],!(!r||n-this.#i>5e3))for(let o of e)this.#o+=o,this.#t=n}takeSkippedSeconds(){if(this.#s()-this.#t<500)return 0;let e=this.#o;return this.#o=0,e}#s(){let e=performance.now();return e-this.#e>1500&&(this.#i=e),this.#e=document.hidden?1/0:e,e}}});var at,B,dt,lt,ct,P,ht,ut,ft,Me,G,ke=h(()=>{"use strict";Te();ne();Ee();at=1,B=.5,dt=650,lt=3e3,ct=.15,P=.5,ht=.05,ut=5e-4,ft=12,Me=1500,G=class{isFollowingEdge=!0;#e;#i;#t=new D;#o=new U;#n=new AbortController;#a=0;#s;#r=[];#c=[];#u;#p={seconds:0,timeMs:-1/0};#l=!1;#g=!0;#h=!1;#m;#b=0;#y;#w=0;#_=0;constructor(e,t){this.#e=e,this.#i=t;let i=(n,r)=>e.addEventListener(n,r,{signal:this.#n.signal});i("pause",()=>this.#l||=!e.ended&&!this.#S),i("play",()=>this.setPaused(!1)),i("playing",()=>this.#h=!0),i("waiting",()=>{this.#h&&!e.seeking&&this.#t.handleUnderrun()}),i("seeked",()=>{this.#_=(performance.now()-this.#w)/1e3}),this.#P()}get isPaused(){return this.#l}get hasPlayed(){return this.#h}get isAdvancing(){let e=performance.now()-this.#p.timeMs<Me;return this.#h&&e&&!this.#e.ended}get isAudioOnly(){return this.#h&&!this.#g}get hasMedia(){let e=this.#e.readyState>=HTMLMediaElement.HAVE_CURRENT_DATA;return this.#h||e&&!this.isFollowingEdge}get hasUnplayedMedia(){return this.#c.length>0?!0:this.#M(this.#e.currentTime,1/0)>P&&!this.#e.ended}get rendition(){return this.#r[0]?.rendition}get isBufferFull(){let e=this.#c.at(-1)??this.#r.at(-1),t=this.#s?.isStarted?this.#e.currentTime:this.#r.find(({isPreroll:i})=>!i&&!this.isFollowingEdge)?.startSeconds;return(e?.endSeconds??0)-(t??1/0)>ft}get targetBufferSeconds(){return this.#t.targetSeconds}get#S(){return document.hidden&&this.#e.muted}pushFragment(e){if(this.#c.length>0)return this.#v(e);if(this.#s?.isCompatible(e)===!1){if(!(e.isPreroll||this.isFollowingEdge&&!this.#l))return this.#v(e);this.interruptMedia("late")}if(!this.#s&&!e.init)return;this.#s??=new M(this.#e,e,()=>this.interruptMedia("undecodable")),this.#g=e.mimeType.startsWith("video/");let t={...e};t.data=t.init=void 0,t.startSeconds+=2,t.endSeconds+=2,t.displaySeconds+=2-ut,this.#r.push(t),e.backlogMs<=dt||!this.isFollowingEdge?this.#m=void 0:this.#m??=performance.now()+lt,this.#s.appendFragment(e)}endStream(){this.#s?.endStream()}reportFinalGap({endCaptureTimeMs:e,reason:t}){let i=this.#c.at(-1)??this.#r.at(-1),n=i?{captureTimeMs:i.captureTimeMs+(i.endSeconds-i.startSeconds)*1e3,reason:t}:this.#u;i||(this.#u=void 0);let r=(e-(n?.captureTimeMs??1/0))/1e3;n&&r>B&&this.#i.handleGap({seconds:r,reason:n.reason})}discardMedia(){this.#s?.detach(),this.#s=void 0,this.#r=[],this.#c=[],this.#h=!1}interruptMedia(e){let[t]=this.#r;t&&this.hasMedia&&(this.#u??={captureTimeMs:t.captureTimeMs,reason:e}),this.discardMedia()}resetPosition(){this.#u=void 0,this.discardMedia()}close(){this.discardMedia(),this.#n.abort(),this.#e.cancelVideoFrameCallback(this.#a)}setPaused(e){this.#l&&(this.#p.timeMs=performance.now()),this.#l=e,e&&this.#e.pause()}checkSuspension(){let e=this.#o.takeSkippedSeconds();e>B&&this.#i.handleGap({seconds:e,reason:this.isFollowingEdge?"late":"suspended"})}updatePosition(){let e=this.#e,t=performance.now(),i=(t-this.#b)/1e3;this.#b=t,e.currentTime!==this.#p.seconds&&(this.#p={seconds:e.currentTime,timeMs:t});let r=(this.#r.find(({endSeconds:o})=>o>e.currentTime)?.hasVideo??this.#g)&&!document.hidden;this.#h&&!r&&!e.seeking&&this.#C(e.currentTime),this.#k(),this.#T(),!(t<(this.#m??0)&&!this.isBufferFull)&&(this.#s?.isStarted===!1&&this.#E(this.#s),this.#l&&!this.isFollowingEdge&&!this.hasMedia&&this.#R(),!(e.buffered.length===0||this.#l)&&(this.isFollowingEdge?e.seeking||this.#d(i):e.playbackRate=1,this.#R(),e.paused&&!e.ended&&this.#f()))}#v(e){this.#c.push(e),this.endStream()}#T(){let e=this.#c;if(e.length===0||this.#l)return;let i=this.#M(this.#e.currentTime,1/0)<=(this.isAdvancing?0:P);!this.isFollowingEdge&&!this.#e.ended&&!i||(this.interruptMedia("late"),e.forEach(n=>this.pushFragment(n)))}#E(e){for(;this.#r[1]?.isPreroll;)this.#r.shift();let[t]=this.#r;t?.isPreroll&&(t.gap=void 0);let i=t?.startSeconds??0,r=(this.#r.at(-1)?.endSeconds??0)-this.#t.targetSeconds,o=this.isFollowingEdge&&r>i;this.#w=performance.now(),this.#t.handleSeek();let a=o?r+ct:i;this.#A(0,a),e.startAt(a)}async#f(){try{await this.#e.play()}catch(e){if(!(e instanceof DOMException&&e.name==="NotAllowedError"))return;this.#l=this.#e.muted,this.#e.muted=!0,this.#l||await this.#f()}}#d(e){let{buffered:t,currentTime:i}=this.#e,n=this.#r.at(-1)?.endSeconds??0,r=Math.min(t.end(t.length-1),n)-i,o=r-this.#t.targetSeconds,a=at+this.#_;if(o>a){let l=this.#M(i,i+o);this.#h&&l>B&&this.#i.handleGap({seconds:l,reason:"late"}),this.#x(i+o)}else this.#e.playbackRate=this.#t.updateRate(r,e)}#M(e,t){return this.#r.map(({startSeconds:n,endSeconds:r})=>Math.min(r,t)-Math.max(n,e)).reduce((n,r)=>n+Math.max(r,0),0)}#k(){let{buffered:e,currentTime:t,readyState:i,seeking:n}=this.#e;if(i>=HTMLMediaElement.HAVE_FUTURE_DATA||n||e.length===0)return;let r=this.#r.find(({gap:l,hasNewInit:u,startSeconds:m})=>(!!l||u)&&m>t);if(!r||!this.isFollowingEdge||!this.#h||this.#l)return;let o=r.startSeconds+ht;r.startSeconds<t+P&&o<e.end(e.length-1)&&this.#x(o)}#R(){let{buffered:e,currentTime:t,readyState:i}=this.#e,n=this.#y;if(this.#y=void 0,!(i>=HTMLMediaElement.HAVE_FUTURE_DATA))for(let r=0;r<e.length;r++){if(e.start(r)>t)return this.#x(e.start(r)+.001);if(!(e.end(r)<=t+P)){this.#y=n??performance.now(),performance.now()-this.#y>Me&&!this.#e.seeking&&this.#x(t+P/2);return}}}#x(e){this.#w=performance.now(),this.#t.handleSeek(),this.#A(this.#e.currentTime,e),this.#e.currentTime=e}#A(e,t){for(let i of this.#r)i.endSeconds>e&&i.startSeconds<t&&(i.isSkipped=!0)}#P(){this.#a=this.#e.requestVideoFrameCallback((e,{mediaTime:t,presentedFrames:i})=>{this.#P();let n=this.#r.slice(1).filter(({endSeconds:o,hasVideo:a,isSkipped:l})=>o<=t&&a&&!l).map(({startSeconds:o,endSeconds:a})=>a-o),{droppedVideoFrames:r}=this.#e.getVideoPlaybackQuality();this.#o.handleFrame(n,i,r),this.#C(t)})}#L(e){let[t]=this.#r;if(!this.#u||!t)return;let{captureTimeMs:i,reason:n}=this.#u;this.#u=void 0;let o=((this.#r.findLast(({startSeconds:a})=>a<=e)??t).captureTimeMs-i)/1e3;o>B&&(t.gap={seconds:o,reason:t.gap?.reason??n})}#C(e){let t=this.#r;if(this.#s?.isStarted){for(this.#L(e);t[0]&&(t[0].gap&&this.#i.handleGap(t[0].gap),t[0].gap=void 0,!(!t[1]||t[1].displaySeconds>e));)t.shift();t[0]&&this.#i.handleDisplayed(t[0].captureTimeMs)}}}});function re({state:s,reason:e}){return(e&&mt[e])??pt[s]}function H(s,e){return`Gap: ${s<1?"under 1":Math.round(s)} s ${gt[e]??"missing"}`}function xe(s){return`The streamer's signatures are valid. ${s?"Later revocations and the C2PA credentials":"Later revocations"} are not checked; gust verify checks them.`}function Re(s,e=s){return s==="auto"?e===s?"Auto":`Auto (${e})`:e===s?s:`${e} \u2192 ${s}`}function Ae(s,e){return s==="live"?`${(Math.ceil(e/100)/10).toFixed(1)} s delay`:s==="rewind"?`${oe(e/1e3)} behind`:""}function oe(s){let e=Math.floor(s),[t,i]=[Math.floor(e/3600),Math.floor(e/60)%60],n=r=>String(r).padStart(2,"0");return`${t?`${t}:${n(i)}`:i}:${n(e%60)}`}var pt,mt,gt,W=h(()=>{"use strict";pt={idle:["Idle","No channel is selected."],starting:["Starting"],live:["Verified live"],rewind:["Verified replay"],file:["Verified recording"],paused:["Paused"],stalled:["Stalled","No verified video is arriving. Playback resumes automatically."],ended:["Ended","The streamer ended this broadcast."],revoked:["Key revoked","The streamer revoked the key that signed this video. Playback resumes with a new key."],compromised:["Compromised","Two conflicting streams were signed with this channel's keys. Nothing plays until the streamer revokes them."],error:["Cannot play","The player failed."]},mt={not_live_yet:["Not live yet","Playback starts when the streamer goes live. If they are live already, check the link."],streamer_offline:["Streamer offline","The stream stopped without being ended. Playback resumes if it returns."],encoder_stopped:["No video","The streamer is connected, but their encoder is sending nothing."],retired:["Channel retired","The streamer closed this channel permanently."],not_admitted:["Channel not admitted","This network has removed the channel, or has never admitted it."],unconfirmed:["Checking the key","Too few relays have answered to rule out a revocation."],relays_busy:["Relays busy","The relays are full. The player keeps trying."],unreachable:["No connection","No relay is reachable. Check your connection, and that the link is complete."],holders_unreachable:["Replay unavailable","The relays that hold this video do not answer."],slow_connection:["Connection too slow","The stream needs more bandwidth than your connection delivers."],delayed:["Stalled","The video is arriving too late to be proven live."],awaiting_keyframe:["Waiting for a picture","Playback starts at the stream's next keyframe."],wrong_clock:["Wrong clock","This device's clock differs from the network's. Correct it to watch."],not_video:["Not browser video","This channel carries a byte stream, not video from an encoder. Play it with gust watch."],unsupported_codec:["Cannot play","This browser cannot decode the video. Try another browser."],invalid_link:["Invalid link","The link is incomplete or mistyped. Copy all of it again."],invalid_file:["Not verified","This file could not be proven authentic."],unplayable_file:["Not browser video","The signatures are valid, but this recording cannot be played as video."],load_failed:["Cannot play","The player could not be downloaded. Check your connection."]},gt={late:"skipped to return to live",encoder:"while the encoder was disconnected",restart:"between two broadcasts",revoked:"because a key was revoked",compromised:"while the channel was compromised",suspended:"while the browser was suspended",undecodable:"that this browser could not decode"}});function Ce(s){return M.isSupported(s.replace(/,[^"]*/,""))}var Pe,bt,yt,C,Le=h(()=>{"use strict";ne();ke();V();W();Pe=3,bt=2e3,yt=5e3,C=class{#e;#i;#t;#o={startMs:performance.now()};#n={};#a;#s;#r;#c="auto";#u;#p=[];#l=!1;constructor(e,t,i){this.#e=i,this.#i=new I(t,n=>this.#f(n)),this.#t=new G(e,{handleDisplayed:n=>{this.#s=n/1e3,this.#i.updateViewer(r=>r.handleDisplayed(n))},handleGap:({seconds:n,reason:r})=>this.#k(n,r)})}get link(){return this.#i.link}updateStatus(){let e=this.#t;e.checkSuspension(),this.#E(),this.#S(),this.#i.updateViewer();let t=this.#i.getStatus(),i=t.state==="ended";i&&e.endStream(),(!t.isSeeking||i)&&e.updatePosition();let[n,r]=this.#g(t);n==="ended"&&this.#M();let o=r==="not_admitted";return o&&e.hasMedia&&e.interruptMedia("unavailable"),n==="ended"&&t.range?.hasEnded&&this.#m(void 0),{...this.#n,state:n,reason:r,warning:r==="unsupported_codec"?this.#a:void 0,channel:t.channel,name:o?void 0:t.name,title:o?void 0:t.title,renditions:t.renditions.filter(a=>!this.#p.includes(a)),rendition:e.rendition,selectedRendition:this.#v(),delayMs:t.range?.hasEnded?void 0:t.lagMs,hasMedia:e.hasMedia,isAudioOnly:e.isAudioOnly,isPaused:n==="paused",isRewound:this.#o.target!==void 0&&!t.range?.hasEnded,targetBufferSeconds:e.targetBufferSeconds,timeline:this.#h(t)}}setPaused(e){this.#t.setPaused(e),this.#E()}seekTo(e=1/0){let t=this.#i.getStatus(),i=this.#h(t),n=i!==void 0&&e<i.current,r=n||t.range?.hasEnded?0:Pe;if(!i||e>=i.last-r)return this.#b(t.channel);let o=Math.min(i.current-(this.#s??1/0),Pe);this.#y(Math.floor(Math.max(e-Math.max(o,0),i.first)),n)}replay(){let{range:e}=this.#i.getStatus();e&&(this.#_(e.broadcastStart),this.#t.setPaused(!1),this.#i.updateViewer(t=>t.replayShow()))}selectRendition(e){let t=e!==this.#c;this.#c=e,this.#T(),t&&this.#w()}answerRaid(e){let t=this.#n.raidChannel;this.#n.raidChannel=void 0,!(!t||!e)&&(this.#n={},this.#a=void 0,this.#b(t),this.#e.handleNotice("Raid: you are now watching a different streamer"),this.#e.handleRaid())}close(){this.#t.close(),this.#i.close()}#g({state:e,reason:t}){if(t==="retired")return["revoked",t];let i=this.#o.target!==void 0,n=i&&this.#t.hasUnplayedMedia,r=l=>e===l||t===l&&!this.#t.hasPlayed;if(r("compromised"))return["compromised"];if(r("revoked")&&!n)return["revoked"];if(this.#a)return["error","unsupported_codec"];if(t==="not_video")return["error",t];if(t==="not_admitted")return["stalled",t];if(this.#t.isPaused)return["paused"];if(i&&this.#t.isAdvancing)return["rewind"];if(!i&&e==="live")return["live"];let o=performance.now()-this.#o.startMs<yt;return i&&o&&!this.#t.hasPlayed?["starting"]:e==="ended"&&!n||t==="ended"&&!i?["ended"]:t!==void 0&&!["paused","ended","revoked"].includes(t)?["stalled",t]:[e==="starting"&&!i?"starting":"stalled"]}#h({range:e}){if(!e)return;let{first:t,last:i}=e,r=this.#o.target===void 0&&!this.#t.isPaused?i:this.#s??this.#o.target??i;return{first:t,last:i,current:Math.min(Math.max(r,t),i)}}#m(e){this.#o={target:e,startMs:performance.now()},this.#t.isFollowingEdge=e===void 0}#b(e){this.#_(void 0),this.#t.setPaused(!1),this.#i.updateViewer(t=>t.watchChannel(e))}#y(e,t){this.#_(e),this.#i.updateViewer(i=>i.seekTo(e,t))}#w(){if(this.#o.target===void 0)return;let e=this.#s?this.#s+.001:this.#o.target;this.#m(e),this.#t.interruptMedia("unavailable"),this.#i.updateViewer(t=>t.seekTo(e,!1))}#_(e){this.#m(e),this.#s=this.#r=void 0,this.#t.resetPosition()}#S(){this.#l!==this.#t.isBufferFull&&(this.#l=!this.#l,this.#i.updateViewer(e=>e.setPaused(this.#l)))}#v(){return this.#u?.includes(this.#c)===!1?"auto":this.#c}#T(){let[e,t]=[this.#v(),this.#p.at(-1)];this.#i.updateViewer(i=>i.selectRendition(e,t))}#E(){if(this.#t.isPaused)return void(this.#r??=performance.now());let e=performance.now()-(this.#r??1/0);if(this.#r=void 0,e<bt||this.#o.target!==void 0)return;let{channel:t,range:i}=this.#i.getStatus();if(i?.hasEnded&&this.#s&&this.#t.hasUnplayedMedia)return this.#m(this.#s),this.#w();this.#t.hasPlayed&&this.#k(e/1e3,"late"),this.#b(t)}#f(e){switch(e.kind){case"fragment":return this.#d(e.fragment),this.#S();case"renditions":return this.#p=e.types.filter(([,t])=>t.startsWith("video/")&&!Ce(t)).map(([t])=>t),this.#u=e.types.map(([t])=>t),this.#T();case"flush":return e.reason?(this.#t.interruptMedia(e.reason),this.#w()):this.#t.discardMedia();case"conflict":this.#n.proof=new Blob([e.proof],{type:"application/octet-stream"});return;case"rejected":this.#n.rejectedCount=(this.#n.rejectedCount??0)+1;return;case"raidWithdrawn":return this.answerRaid(!1);case"raid":this.#n.raidChannel=e.channel,this.#o.target===void 0&&!this.#t.isPaused&&this.answerRaid(!0);return}}#d(e){let{mimeType:t}=e;if(this.#a=void 0,M.isSupported(t))return this.#t.pushFragment(e);Ce(t)?e.init&&(this.#e.handleNotice("This browser cannot decode the stream's sound"),this.#i.updateViewer(i=>i.removeAudio())):this.#a=t}#M(){this.#i.updateViewer(e=>{let t=e.takeFinalGap();t&&this.#t.reportFinalGap(t)})}#k(e,t){this.#n.gapCount=(this.#n.gapCount??0)+1,this.#e.handleNotice(H(e,t))}}});var j,Oe=h(()=>{"use strict";W();j=class{#e;#i;#t;#o;#n=0;#a=-1;constructor(e,t,i){this.#e=e,this.#i=t,this.#t=i,this.#o={channel:t.channel,title:`Recorded ${new Date(t.firstSequence*1e3).toLocaleString()}`,gapCount:t.gaps.length,disclaimer:xe(t.isClip)},!t.mediaError&&(e.onended=()=>{let n=t.sections[this.#a+1];n&&this.#s(n.startSeconds,!1)},this.#s(0,!1),e.playbackRate=1)}updateStatus(){let{duration:e,error:t,paused:i,readyState:n,videoWidth:r}=this.#e,{gaps:o,mediaError:a,sections:l}=this.#i;if(a)return{...this.#o,state:"error",reason:"unplayable_file",warning:a};let{baseSeconds:u}=l[this.#a],m=u+this.#e.currentTime,y=e&&this.#a===l.length-1?u+e:l.at(-1).endSeconds;for(let[g,S]of o)g>this.#n&&g<=m&&this.#t(H(S.seconds,S.reason));return this.#n=m,t?{...this.#o,state:"error",reason:"unsupported_codec",warning:t.message}:{...this.#o,state:"file",isPaused:i,hasMedia:n>0,isAudioOnly:n>0&&r===0,timeline:{first:0,current:m,last:y}}}setPaused(e){e?this.#e.pause():this.#e.play().catch(()=>{})}seekTo(e=this.updateStatus().timeline?.last??0){this.#n=e,this.#s(Math.max(e,0),this.#e.paused)}replay(){this.seekTo(0),this.setPaused(!1)}close(){this.#e.onended=null,URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}#s(e,t){let{movie:i,sections:n}=this.#i,r=n.filter(({startSeconds:a})=>a<=e).length-1,o=n[r];o&&(r!==this.#a&&(this.#a=r,URL.revokeObjectURL(this.#e.src),this.#e.src=URL.createObjectURL(new Blob([i,o.moov],{type:i.type})),this.setPaused(t)),this.#e.currentTime=e-o.baseSeconds)}}});var Ie,Fe=h(()=>{Ie=`:host {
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
`});var Ve,Ne=h(()=>{Ve=`<div id="frame" tabindex="0" role="group" aria-label="Video player">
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
`});var De,$,Ue=h(()=>{"use strict";De="gust.1/sound",$=class{#e;constructor(e){this.#e=e;try{let t=JSON.parse(localStorage.getItem(De));Object.assign(e,{volume:t.volume,muted:t.muted})}catch{}}get level(){return this.#e.muted?0:this.#e.volume}setLevel(e){e>0&&(this.#e.volume=Math.min(e,1)),this.setMuted(e<=0)}setMuted(e){this.#e.muted=e;try{localStorage.setItem(De,JSON.stringify({volume:this.#e.volume,muted:e}))}catch{}}}});var vt,ae,St,Tt,Et,z,Be=h(()=>{"use strict";Fe();Ne();Ue();W();vt=5e3,ae=10,St=1e3,Tt=50,Et=3e3,z=class{video;sound;#e;#i;#t;#o;#n={state:"idle"};#a=!1;#s={delayMs:0,timeMs:-1/0};#r=0;#c;constructor(e,t){this.#e=e,this.#t=t,this.#i=e.attachShadow({mode:"open",delegatesFocus:!0}),this.#i.innerHTML=Ve;let i=new CSSStyleSheet;i.replaceSync(Ie),this.#i.adoptedStyleSheets=[i],this.video=this.#d("video"),this.sound=new $(this.video),this.#o=this.#d("timeline"),this.#u()}renderStatus(e){let t=this.#n,i=this.#i.activeElement;this.#n=e;let{state:n,gapCount:r=0}=e;n!==this.#e.getAttribute("state")&&this.#e.setAttribute("state",n),e.channel!==t.channel&&this.#T(e.channel??""),e.proof!==t.proof&&this.#E(e.proof),this.#f("channel",e.channel??""),this.#f("name",e.name??""),this.#f("title",e.title??""),this.#f("label",re(e)[0]),this.#f("gaps",r===0?"":r===1?"1 gap":`${r} gaps`),this.#f("raid-channel",e.raidChannel??""),this.#d("raid").hidden=!e.raidChannel,this.#w(e),this.#_(e),this.#S(e),this.#v(e,t),this.#f("disclaimer",e.disclaimer??""),this.#b(e,t),i?.closest("[hidden], :disabled")&&this.#y();let o=performance.now(),l=["live","rewind","file"].includes(n)&&!e.isPaused&&o-this.#r>Et;this.#d("frame").classList.toggle("inactive",l)}showNotice(e){this.#f("notice",e),clearTimeout(this.#c),this.#c=window.setTimeout(()=>this.#f("notice",""),vt)}#u(){let e=this.#t,t={pause:()=>this.#l(),video:()=>this.#l(),overlay:()=>this.#n.isPaused&&this.#l(),rewind:()=>this.#m(-ae),live:()=>e.seekTo(),replay:()=>e.replay(),retry:()=>e.reload(),"raid-accept":()=>e.answerRaid(!0),"raid-decline":()=>e.answerRaid(!1),mute:()=>this.#g(),fullscreen:()=>this.#h()};for(let[a,l]of Object.entries(t))this.#d(a).addEventListener("click",l);this.video.ondblclick=()=>this.#h(),this.#d("fullscreen").hidden=!document.fullscreenEnabled;let i=this.#o;i.oninput=()=>this.#a=!0,i.onchange=()=>{this.#a=!1,i.valueAsNumber>=Number(i.max)?e.seekTo():e.seekTo((this.#n.timeline?.first??0)+i.valueAsNumber)};for(let a of["pointerup","pointercancel","blur"])i.addEventListener(a,()=>setTimeout(()=>this.#a=!1));let n=this.#d("volume");n.oninput=()=>this.sound.setLevel(n.valueAsNumber);let r=this.#d("quality");r.onchange=()=>e.selectRendition(r.value);let o=this.#d("frame");o.onclick=({detail:a,target:l})=>{a>0&&l.closest("button")&&this.#y()},o.onkeydown=a=>this.#p(a);for(let a of["pointermove","pointerdown","keydown"])o.addEventListener(a,()=>this.#r=performance.now())}#p(e){let t=e.target,i=t.id==="quality"&&!/^[a-z]$/i.test(e.key)||e.key===" "&&t.localName==="button"||e.key.length>1&&t.id==="volume",r={" ":()=>this.#l(),k:()=>this.#l(),m:()=>this.#g(),f:()=>this.#h(),arrowleft:()=>this.#m(-ae),arrowright:()=>this.#m(ae),home:()=>this.#m(-1/0),end:()=>this.#t.seekTo()}[e.key.toLowerCase()];!r||i||e.ctrlKey||e.metaKey||e.altKey||(e.preventDefault(),r())}#l(){this.#n.state==="ended"?this.#t.replay():this.#t.setPaused(!this.#n.isPaused)}#g(){this.sound.setMuted(this.sound.level>0)}#h(){document.fullscreenElement?document.exitFullscreen():document.fullscreenEnabled&&this.#e.requestFullscreen()}#m(e){let{timeline:t}=this.#n;!t||e>0&&t.current>=t.last||this.#t.seekTo(Math.max(t.current+e,t.first))}#b(e,t){let[i,n]=[(e.delayMs??0)+Tt,performance.now()],r=n-this.#s.timeMs>St;e.state===t.state&&!r&&i<=this.#s.delayMs||(this.#s={delayMs:i,timeMs:n},this.#f("delay",e.delayMs===void 0?"":Ae(e.state,i)))}#y(){this.#d("frame").focus({preventScroll:!0})}#w(e){let{state:t,reason:i,warning:n,hasMedia:r,isAudioOnly:o,proof:a,timeline:l}=e,[u,m]=re(e),v=e.isPaused?"Press play to watch.":"Waiting for verified video.",y=m??(r?void 0:v);this.#d("overlay").hidden=y===void 0&&!o,this.#f("overlay-title",y===void 0?"Audio only":u),this.#f("overlay-detail",y??""),this.#f("overlay-cause",n??""),this.#d("proof").hidden=t!=="compromised"||!a;let g=t==="ended"||i==="streamer_offline"||t==="revoked"&&!i;this.#d("replay").hidden=!g||!l,this.#d("retry").hidden=i!=="load_failed"&&(t!=="error"||!!i)}#_({state:e,isPaused:t,isRewound:i}){this.#d("pause").ariaPressed=String(t===!0||e==="ended"),this.#d("mute").ariaPressed=String(this.sound.level===0),this.#d("volume").valueAsNumber=this.sound.level,this.#d("live").hidden=!i}#S({timeline:e}){let t=this.#o;this.#d("rewind").disabled=t.disabled=!e;let{first:i,current:n,last:r}=e??{first:0,current:0,last:0};this.#a||Object.assign(t,{max:r-i,value:n-i});let[o,a]=[t.valueAsNumber,r-i].map(oe);this.#f("time",e?`${o} / ${a}`:""),t.ariaValueText=`${o} of ${a}`}#v({renditions:e=[],rendition:t,selectedRendition:i="auto"},n){let r=this.#d("quality");r.hidden=e.length===0,e.join()!==(n.renditions??[]).join()&&r.replaceChildren(...["auto",...e].map(o=>new Option(o,o))),r.value!==i&&e.length>0&&(r.value=i);for(let o of r.options){let a=Re(o.value,o.selected?t:void 0);o.text!==a&&(o.text=a)}}#T(e){let t=this.#d("identicon").getContext("2d"),i=n=>e.charCodeAt(e.length-1-n);t.clearRect(0,0,5,5),t.fillStyle=`hsl(${i(15)*i(16)} 75% 68%)`;for(let n=0;n<15;n++){if(i(n)%2!==1)continue;let[r,o]=[n%3,Math.floor(n/3)];t.fillRect(r,o,1,1),t.fillRect(4-r,o,1,1)}}#E(e){let t=this.#d("proof");URL.revokeObjectURL(t.href),t.href=e?URL.createObjectURL(e):""}#f(e,t){let i=this.#d(e);i.textContent!==t&&(i.textContent=t),i.hidden=t===""}#d(e){return this.#i.getElementById(e)}}});var Ge={};$e(Ge,{GustPlayerElement:()=>K});var Mt,K,He=h(()=>{"use strict";Le();Oe();ie();Z();V();F();Be();Mt=40,K=class extends HTMLElement{static observedAttributes=["src","only-relay"];#e=new z(this,{setPaused:e=>e?this.pause():this.play(),seekTo:e=>this.seekTo(e),replay:()=>this.#r(e=>e.replay()),reload:()=>this.load(),answerRaid:e=>this.#n?.answerRaid(e),selectRendition:e=>this.selectRendition(e)});#i;#t={state:"idle"};#o=new AbortController;get status(){return this.#t}get src(){return this.getAttribute("src")??""}set src(e){this.setAttribute("src",e)}get currentSrc(){return this.#n?.link??""}get muted(){return this.#e.video.muted}set muted(e){this.#e.video.muted=e}get volume(){return this.#e.video.volume}set volume(e){this.#e.video.volume=e}get#n(){return this.#i instanceof C?this.#i:void 0}play(){this.#r(e=>e.setPaused(!1))}pause(){this.#r(e=>e.setPaused(!0))}seekTo(e){this.#r(t=>t.seekTo(e))}selectRendition(e){this.#r(()=>this.#n?.selectRendition(e))}load(){let e=this.src;e&&this.isConnected?this.#s(()=>this.#a(e)):this.#u({state:"idle"})}openFile(e){return this.#s(async t=>{let i=await ye(e,t);return()=>new j(this.#e.video,i,n=>this.#e.showNotice(n))})}connectedCallback(){for(let e of["src","muted","volume"]){let t=Object.getOwnPropertyDescriptor(this,e);t&&Reflect.deleteProperty(this,e)&&Reflect.set(this,e,t.value)}this.load()}disconnectedCallback(){this.load()}attributeChangedCallback(){this.load()}async#a(e){let t=this.getAttribute("only-relay"),i=N().then(()=>ge(e)),n=e.startsWith("gust://")?Promise.resolve(e):i,[r,o]=await Promise.all([i,t?[]:n.then(me)]);return()=>new C(this.#e.video,{link:r,onlyRelay:t,seedLists:o},{handleNotice:a=>this.#e.showNotice(a),handleRaid:()=>this.dispatchEvent(new Event("raid"))})}async#s(e){this.#u({state:"starting"});let{signal:t}=this.#o=new AbortController;try{let r=await e(t);if(t.aborted)return;this.#i=r()}catch(r){t.aborted||this.#c(r);return}let i=()=>this.#r(),n=setInterval(i,Mt);t.addEventListener("abort",()=>clearInterval(n)),document.addEventListener("visibilitychange",i,{signal:t}),i()}#r(e){try{if(!this.#i)return;e?.(this.#i),this.#p(this.#i.updateStatus())}catch(t){this.#c(t)}}#c(e){this.#u({state:"error",reason:e instanceof p?e.reason:void 0,warning:e instanceof Error?e.message:String(e)})}#u(e){this.#o.abort(),this.#i?.close(),this.#i=void 0,this.#p(e)}#p(e){let t=e.state!==this.#t.state||e.reason!==this.#t.reason;this.#t=e,this.#e.renderStatus(e),t&&this.dispatchEvent(new Event("statechange"))}};customElements.define("gust-player",K)});ie();"document"in globalThis?await Promise.resolve().then(()=>(He(),Ge)):we();
