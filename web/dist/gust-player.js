var st=Object.create;var Z=Object.defineProperty;var rt=Object.getOwnPropertyDescriptor;var ot=Object.getOwnPropertyNames;var at=Object.getPrototypeOf,gt=Object.prototype.hasOwnProperty;var C=(n,e,t)=>()=>{if(t)throw t[0];try{return n&&(e=n(n=0)),e}catch(A){throw t=[A],A}};var Ee=(n,e)=>()=>{try{return e||n((e={exports:{}}).exports,e),e.exports}catch(t){throw e=0,t}},dt=(n,e)=>{for(var t in e)Z(n,t,{get:e[t],enumerable:!0})},ct=(n,e,t,A)=>{if(e&&typeof e=="object"||typeof e=="function")for(let i of ot(e))!gt.call(n,i)&&i!==t&&Z(n,i,{get:()=>e[i],enumerable:!(A=rt(e,i))||A.enumerable});return n};var lt=(n,e,t)=>(t=n!=null?st(at(n)):{},ct(e||!n||!n.__esModule?Z(t,"default",{value:n,enumerable:!0}):t,n));var ee=Ee(()=>{});var fe=Ee((N,te)=>{(function(e,t){typeof N=="object"&&typeof te=="object"?te.exports=t(ee()):typeof define=="function"&&define.amd?define(["stream/web"],t):typeof N=="object"?N["xz-decompress"]=t(ee()):e["xz-decompress"]=t(e["stream/web"])})(N,n=>(()=>{"use strict";var e=[,(s=>{s.exports="data:application/wasm;base64,AGFzbQEAAAABOApgAX8Bf2ABfwBgAABgA39/fwF/YAABf2ACf38AYAN/f34BfmACf38Bf2AEf39/fwF/YAN/f38AAyEgAAABAgMDAwMEAQUAAgMCBgcIBwUDAAMHAQcABwcBAwkFAwEAAgYIAX8BQfCgBAsHTgUGbWVtb3J5AgAOY3JlYXRlX2NvbnRleHQACA9kZXN0cm95X2NvbnRleHQACQxzdXBwbHlfaW5wdXQACg9nZXRfbmV4dF9vdXRwdXQACwqQYCDfAgEFf0EAIQECQCAAQQdqIgJBEEkNAEEBIQEgAkEDdiIDQQJGDQBBAiEBIAJBIEkNAEEDIQEgA0EERg0AQQQhASACQTBJDQBBBSEBIANBBkYNAEEGIQEgAkHIAEkNAEEHIQEgAkHYAEkNAEEIIQEgAkGIAUkNAEEJIQEgAkGIAkkNACAAEIGAgIAAIgBBCGpBACAAGw8LAkACQCABQQJ0QcCIgIAAaiIEKAIAIgANAEEAIQACQAJAQQAoAuSIgIAAIgJFDQBBACACKAIANgLkiICAAAwBC0EAEIGAgIAAIgJFDQILIAJBgIB8cSIAIAJBCHZB/wFxIgJyIAE6AAAgACACQQh0ckGAAmohAEEAIQJBACABQQJ0QYCIgIAAaigCACIDayEFIAMhAQNAIAAgBWoiACACNgIAIAAhAiABIANqIgFBgQJJDQALIAQgADYCAAsgBCAAKAIANgIACyAAC/QHAQh/QQAoArCIgIAAIQECQAJAAkACQAJAQQAtALSIgIAARQ0AQQBBADoAtIiAgAAgAUUNAUGwiICAACECA0ACQAJAIAFBCGoiAyABKAIEIgRqIgVBCHZB/wFxIgYNACABIQIMAQsCQANAIAVBgIB8cSAGai0AAEH+AUcNAUGwiICAACEGA0AgBiIHKAIAIgYgBUcNAAsgByAFKAIANgIAIAEgBCAFKAIEakEIaiIENgIEIAcgAiACIAVGGyECIAMgBGoiBUEIdkH/AXEiBg0ACwsgAigCACECCyACKAIAIgENAAtBACgCsIiAgAAhAQsgAUUNACAAQYcCakGAfnEhCEF/IQJBsIiAgAAhBEEAIQNBsIiAgAAhBgNAIAYhBwJAIAEiBigCBCIFIABJDQAgBSACTw0AIAUhAiAHIQQgBiEDIAVBCGogCEcNACAHIQQgBSECIAYhAwwECyAGKAIAIgENAAsgAw0CDAELQbCIgIAAIQQLPwBBEHQhASAAQYgCaiEHQQAhAwJAAkBBACgCuIiAgAAiAkUNAEEAIQUgASEGDAELQQAgAUHwoISAAEH//wNqQYCAfHEiBmsiAjYCuIiAgAAgAiEFCwJAIAcgBU0NACACQQF2IgIgByAFayIHIAIgB0sbQf//A2oiB0EQdkAAQX9GDQJBAEEAKAK4iICAACAHQYCAfHEiA2o2AriIgIAACyAGRQ0BIAZB/wE6AAEgBkEAKAKwiICAADYCgAIgBkGEAmogAyAFakGAgHxxQfh9aiICNgIAIAZBgAJqIQMLIANBgIB8cSIGIANBCHZB/wFxckH/AToAACAEIAMoAgA2AgACQCACIABrQYB+cSIFDQAgAw8LIAMhAQJAIAYgBUF/cyADQQhqIgQgAmoiB2pBgIB8cUYNACAEQf//A3EhBQJAIABB9/0DSw0AIAYgBEEIdkH/AXFqQf4BOgAAIANBACgCsIiAgAA2AgAgA0GAgAQgBWsiBTYCBEEAIAM2ArCIgIAAEIOAgIAAIAZBhIIEaiACIAVrQfh9aiIFNgIAIAZBgYAEakH/AToAACAGQYCCBGohASAFIABrQYB+cSEFDAELIAIgBWogACAFakH//3tqQYCAfHFrQYCAeGohBSADIQELIAEgASgCBCAFazYCBCAFQfgBaiEGIAcgBWtBCHZB/wFxIQUCQANAIAYiB0GAfmohBiAFIgQNAUEBIQUgB0H4AUcNAAsLAkAgB0H4AUYNACACIANqIAZrQYCAfHEiBSAEakH+AToAACAFIARBCHRqIgVBACgCsIiAgAA2AgAgBSAGNgIEQQAgBTYCsIiAgAAQg4CAgAALIAEPC0EAC3wBAn8CQCAARQ0AAkAgAEGAgHxxIABBCHZB/wFxciIBLQAAIgJB/wFHDQAgAEF4aiIAQQAoArCIgIAANgIAQQAgADYCsIiAgAAgAUH+AToAAEEAQQE6ALSIgIAADwsgACACQQJ0QcCIgIAAaiICKAIANgIAIAIgADYCAAsLawECfwJAQQAoArCIgIAAIgAoAgRB/wFLDQAgAEGAgHxxIgEgAEEIdkH/AXEiAHJBCToAAEEAQQAoArCIgIAAKAIANgKwiICAACABIABBCHRyIgBBACgC5IiAgAA2AgBBACAANgLkiICAAAsLTgECfwJAIAAgAUYNACACRQ0AA0ACQCAALQAAIgMgAS0AACIERg0AQQFBfyADIARLGw8LIAFBAWohASAAQQFqIQAgAkF/aiICDQALC0EAC3gBAX8CQAJAIAAgAU8NACACRQ0BIAAhAwNAIAMgAS0AADoAACABQQFqIQEgA0EBaiEDIAJBf2oiAg0ADAILCyAAIAFNDQAgAkUNACABQX9qIQEgAEF/aiEDA0AgAyACaiABIAJqLQAAOgAAIAJBf2oiAg0ACwsgAAssAQF/AkAgAkUNACAAIQMDQCADIAE6AAAgA0EBaiEDIAJBf2oiAg0ACwsgAAt/AQF/AkACQCABIAByIAJyQQNxRQ0AIAJFDQEgACEDA0AgAyABLQAAOgAAIAFBAWohASADQQFqIQMgAkF/aiICDQAMAgsLIAJBBEkNACACQQJ2IQIgACEDA0AgAyABKAIANgIAIAFBBGohASADQQRqIQMgAkF/aiICDQALCyAAC4gBAQJ/AkBBAC0A6IiAgAANAEEAQQE6AOiIgIAAEIyAgIAAEI6AgIAAC0GggAgQgICAgAAiAEGAgAQ2AgBBAkGAgIAgEJeAgIAAIQEgAEEUakKAgICAgIDAADcCACAAQRBqIABBoIAEajYCACAAQQhqQgA3AgAgACAAQSBqNgIEIAAgATYCHCAACxUAIAAoAhwQmICAgAAgABCCgICAAAsWACAAQQxqIAE2AgAgAEEIakEANgIACxsAIAAoAhwgAEEEaiAAQQxqKAIARRCWgICAAAtUAQN/QQAhAANAQQghASAAIQIDQEEAIAJBAXFrQaCG4u1+cSACQQF2cyECIAFBf2oiAQ0ACyAAQQJ0QfCIgIAAaiACNgIAIABBAWoiAEGAAkcNAAsLTgACQCABRQ0AIAJBf3MhAgNAIAJB/wFxIAAtAABzQQJ0QfCIgIAAaigCACACQQh2cyECIABBAWohACABQX9qIgENAAsgAkF/cyECCyACC10DAX4BfwF+QgAhAANAQQghASAAIQIDQEIAIAJCAYN9QsKenLzd8pW2SYMgAkIBiIUhAiABQX9qIgENAAsgAKdBA3RB8JCAgABqIAI3AwAgAEIBfCIAQoACUg0ACwtPAAJAIAFFDQAgAkJ/hSECA0AgAkL/AYMgADEAAIWnQQN0QfCQgIAAaikDACACQgiIhSECIABBAWohACABQX9qIgENAAsgAkJ/hSECCyACC8oQAgx/An4CQAJAIAAoAiRFDQAgACgCACECDAELQQAhAiAAQQA6ACggAEIANwMAIABCADcDGCAAQcgAakEAQeQAEIaAgIAAGiAAQawBakEMNgIACyAAIAEoAgQiAzYCECAAQeAAaiEEIABByABqIQUgAEG2AWohBiAAQbABaiEHIABBqAFqIQggASgCECEJAkACQAJAAkADQAJAAkACQAJAAkACQAJAAkACQAJAAkACQAJAAkACQCACDgoBAgAEBQYHCAkKDwsgASgCACEKIAAoAqgBIQIgACgCrAEhCyABKAIEIQwgASgCCCENDAILIAcgACgCqAEiDGogASgCACABKAIEIgJqIAEoAgggAmsiAiAAKAKsASAMayIMIAIgDEkbIgIQh4CAgAAaIAEgASgCBCACajYCBEEAIQwgAEEAIAAoAqgBIAJqIgIgAiAAKAKsASILRhs2AqgBIAIgC0cNESAAQQE2AgACQCAHQaiIgIAAQQYQhICAgABFDQBBBSEMDBILIAZBAkEAEI2AgIAAIAAoALgBRw0QQQYhDCAGLQAADREgACAALQC3ASICNgIgIAJBBEsNEUEBIAJ0QRNxRQ0RCyABKAIEIgwgASgCCCINRg0OAkAgASgCACIKIAxqLQAAIgsNACAAIAw2AhAgASAMQQFqNgIEQQYhAgwMC0EAIQIgAEEANgKoASAAQQI2AgAgACALQQJ0QQRqIgs2AqwBIAAgCzYCQAsgByACaiAKIAxqIA0gDGsiDCALIAJrIgIgDCACSRsiAhCHgICAABogASABKAIEIAJqNgIEQQAhDCAAQQAgACgCqAEgAmoiAiACIAAoAqwBIgtGGzYCqAEgAiALRw0PIAAgAkF8aiICNgKsAUEHIQwgByACQQAQjYCAgAAgByAAKAKsASICaigAAEcNDyAAQQI2AqgBIAAtALEBIgtBP3ENDAJAAkAgC0HAAHFFDQAgACAHIAggAhCRgICAAEEBRw0RIAAgACkDCDcDMCAAKAKsASECIAAtALEBIQsMAQsgAEJ/NwMwC0J/IQ4CQCALwEF/Sg0AIAAgByAIIAIQkYCAgABBAUcNECAAKAKsASECIAApAwghDgsgACAONwM4IAIgACgCqAEiC2tBAkkNDyAAIAtBAWoiCjYCqAEgCCALakEIai0AAEEhRw0MIAAgC0ECaiINNgKoASAIIApqQQhqLQAAQQFHDQwgAiANRg0PIAAgC0EDajYCqAEgACgCsAkgCCANakEIai0AABCcgICAACIMDQ8gACgCrAEiAiAAKAKoASIMIAIgDEsbIQ0CQANAIA0gDEYNASAAIAxBAWoiAjYCqAEgACAMaiELIAIhDCALQbABai0AAA0ODAALCyAFQgA3AwAgAEEANgKoASAAQQM2AgAgBUEIakIANwMACyAAIAEoAgQ2AhAgACABKAIQNgIUIAAoArAJIAEQmYCAgAAhDCAAIAApA0ggASgCBCAAKAIQa618Ig43A0ggACAAKQNQIAEoAhAgACgCFCICayILrXwiDzcDUCAOIAApAzBWDQ0gDyAAKQM4Vg0NAkACQAJAAkAgACgCIEF/ag4EAAMDAQMLIAEoAgwgAmogCyAAKAIYEI2AgIAArSEODAELIAEoAgwgAmogCyAAKQMYEI+AgIAAIQ4LIAAgDjcDGAsgDEEBRw0OAkAgACkDMCIOQn9RDQAgDiAFKQMAUg0OCwJAIAApAzgiDkJ/UQ0AQQchDCAOIAApA1BSDQ8LIAAgACkDSCAANQJAfCAAKQNgfCIPNwNgQgQhDgJAAkACQCAAKAIgQX9qDgQBAgIAAgtCCCEOCyAEIA4gD3w3AwALIAAgACkDaCAAKQNQfDcDaCAAIARBGCAAKAJwEI2AgIAANgJwIABBBDYCACAAIAApA1hCAXw3A1gLAkAgBSkDACIOQgODUA0AIA5CAXwhDiABKAIEIQwgASgCCCELA0AgCyAMRg0NIAEgDEEBaiICNgIEIAEoAgAgDGotAAANDiAFIA43AwAgDkIDgyEPIA5CAXwhDiACIQwgD0IAUg0ACwsgAEEFNgIAC0EBIQIgACgCIEF/ag4EBgcHBQcLIAAgARCSgICAACIMQQFHDQsgAEEHNgIAC0EAIAAoAhBrIQUgAEGAAWopAwAhDiABKAIEIQwCQANAIA4gBSAMaq18QgODUA0BAkAgDCABKAIIRw0AIAAgARCTgICAAAwLCyABIAxBAWoiAjYCBCABKAIAIAxqIQsgAiEMIAstAAANCwwACwsgACABEJOAgIAAQQchDCAEIABBkAFqQRgQhICAgAANCiAAQQg2AgALIAAgAUEgEJSAgIAAIgxBAUcNCSAAQQk2AgBBDCELIABBDDYCrAEMAQsgACgCrAEhCwsgByAAKAKoASIMaiABKAIAIAEoAgQiAmogASgCCCACayICIAsgDGsiDCACIAxJGyICEIeAgIAAGiABIAEoAgQgAmo2AgRBACEMIABBACAAKAKoASACaiICIAIgACgCrAEiC0YbNgKoASACIAtHDQcgABCVgICAACEMDAcLQQEhAiAAIAFBwAAQlICAgAAiDEEBRw0GDAELQQEhAiAAIAFBIBCUgICAACIMQQFHDQULIAAgAjYCAAwACwtBBiEMDAILQQAhDAwBC0EHIQwLAkACQCAAKAIkDQACQAJAIAwOAgADAQtBB0EIIAEoAgQgASgCCEYbIQwLIAEgCTYCECABIAM2AgQgDA8LAkAgDA0AIAMgASgCBEcNACAJIAEoAhBHDQAgAC0AKCEBIABBAToAKCABQQN0DwsgAEEAOgAoCyAMC6YBAQN/AkAgACgCBCIEDQAgAEIANwMICyACKAIAIgUgAyAFIANLGyEGA0ACQCAGIAVHDQBBAA8LIAEgBWotAAAhAyACIAVBAWoiBTYCACAAIANB/wBxrSAErYYgACkDCIQ3AwgCQAJAIAPAIgNBAEgNAAJAIAMNAEEHIQMgBA0CCyAAQQA2AgRBAQ8LQQchAyAAIARBB2oiBDYCBCAEQT9HDQELCyADC6ECAgN/AX4gAEGQAWohAiABQQRqIQMDQAJAIAAgASgCACADIAEoAggQkYCAgAAiBEEBRg0AIABBgAFqIgMgAykDACABKAIEIAAoAhAiA2siAq18NwMAIAAgAyABKAIAaiACIAAoAhgQjYCAgACtNwMYIAQPCwJAAkACQAJAAkAgACgCeA4DAAIBAwsgACAAKQMIIgU3A4gBAkAgBSAAKQNYUQ0AQQcPCyAAQQE2AngMAwsgACAAKQOYASAAKQMIfDcDmAEgACACQRggACgCoAEQjYCAgAA2AqABIABBATYCeCAAIAApA4gBQn98IgU3A4gBDAILIABBAjYCeCAAIAApA5ABIAApAwh8NwOQAQsgACkDiAEhBQsgBUIAUg0AC0EBC0ABAn8gAEGAAWoiAiACKQMAIAEoAgQgACgCECICayIDrXw3AwAgACACIAEoAgBqIAMgACgCGBCNgICAAK03AxgLfAEEfyABKAIEIQMgASgCCCEEA0ACQCAEIANHDQBBAA8LIAEgA0EBaiIFNgIEAkAgASgCACADai0AACAAKQMYIAAoAgQiA62Ip0H/AXFGDQBBBw8LIAAgA0EIaiIGNgIEIAUhAyAGIAJJDQALIABBADYCBCAAQgA3AxhBAQtvAQF/QQchAQJAIABBugFqLwAAQdm0AUcNACAAQbQBakEGQQAQjYCAgAAgAEGwAWooAABHDQAgAEGAAWopAwBCAoggADUAtAFSDQAgAEG4AWotAAANAEEBQQcgACgCICAAQbkBai0AAEYbIQELIAELwAIBA38CQAJAAkAgACgCJA0AIABBADoAKCAAQQA2AgBBASECDAELAkAgACgCAEEKRw0AQQAhAwwCC0ECIQMMAQtBASEDCwJAAkADQAJAAkACQAJAIAMOAwABAwMLIAEoAgQiAyABKAIIIgRGDQQgASgCACEFAkADQCAFIANqLQAADQEgASADQQFqIgM2AgQgACAAKAIEQQFqQQNxNgIEIAQgA0YNBgwACwsCQCAAKAIERQ0AQQcPCyAAKAIkRQ0BIABBADoAKCAAQQA2AgBBASEDDAMLIABCADcDGCAAQQA2AgQgAEHIAGpBAEHkABCGgICAABogAEGsAWpBDDYCAAtBAiEDDAELIAAgARCQgICAACIDQQFHDQIgAEEKNgIAQQAhAwwACwsCQCACDQBBAA8LQQdBASAAKAIEGyEDCyADC3UBAX8CQEG4CRCAgICAACICRQ0AIAIgADYCJCACIAAgARCbgICAACIANgKwCQJAIABFDQAgAkEAOgAoIAJCADcDACACQgA3AxggAkHIAGpBAEHkABCGgICAABogAkGsAWpBDDYCACACDwsgAhCCgICAAAtBAAseAAJAIABFDQAgACgCsAkQnYCAgAAgABCCgICAAAsL3RABCn8gAEHo3QFqIQIgAEHUAGohAyAAQRxqIgRBCGohBQJAAkADQCAAKAJAIQYCQAJAAkACQAJAAkACQAJAAkACQAJAAkACQAJAAkAgASgCBCIHIAEoAghJDQAgBkEHRg0BDBELIAYOCQECAwQFBgcACQ4LIAAoAkwhBgwHC0EBIQYgASAHQQFqNgIEIAEoAgAgB2otAAAiB0UNCAJAAkAgB0HfAUsNACAHQQFHDQELIABBgAI7AVACQCAAKAI8DQAgACABKAIMIAEoAhAiBmo2AhggACABKAIUIAZrNgIsCyAEQgA3AgAgBUIANwIADAoLIAAtAFBFDQkMDQsgASAHQQFqNgIEIAEoAgAgB2otAAAhByAAQQI2AkAgACAHQQh0IAAoAkhqNgJIDAsLIAEgB0EBajYCBCABKAIAIAdqLQAAIQcgAEEDNgJAIAAgByAAKAJIakEBajYCSAwKCyABIAdBAWo2AgQgASgCACAHai0AACEHIABBBDYCQCAAIAdBCHQ2AkwMCQsgASAHQQFqNgIEIAEoAgAgB2otAAAhByAAIAAoAkQ2AkAgACAHIAAoAkxqQQFqNgJMDAgLIAEgB0EBajYCBEEHIQYgASgCACAHai0AACIHQeABSw0DQQAhCAJAAkAgB0EtTw0AQQAhCQwBCyAHQVNqIgcgB0H/AXFBLW4iCUEtbGshByAJQQFqIQkLIABBfyAJdEF/czYCdAJAIAdB/wFxQQlJDQAgB0F3aiIHIAdB/wFxQQluIghBCWxrIQcgCEEBaiEICyAAIAg2AnAgACAHQf8BcSIHNgJsIAggB2pBBEsNAyADQgA3AgAgA0EIakIANwIAIANBEGpBADYCACAAQX8gCHRBf3M2AnBB+AAhBwNAIAAgB2pBgAg7AQAgB0ECaiIHQeTdAUcNAAsgAEEGNgJAIABBBTYCCCAAQv////8PNwIACyAAKAJMIgpBBUkNBwJAIAAoAggiB0UNACAHQX9qIQYgASgCBCEHIAEoAgghCQNAIAkgB0YNCiABIAdBAWoiCDYCBCABKAIAIAdqLQAAIQcgACAGNgIIIAAgByAAKAIEQQh0cjYCBCAIIQcgBkF/aiIGQX9HDQALCyAAQQc2AkAgACAKQXtqIgY2AkwLIAAgACgCICIHIAEoAhQgASgCEGsiCCAAKAJIIgkgCCAJSRsiCGogACgCLCIJIAkgB2sgCEsbNgIoIAEoAggiCiABKAIEIghrIQcCQAJAAkAgACgC5N0BIgkNACAGDQFBACEGCyACIAlqIAEoAgAgCGpBKiAJayIIIAYgCWsiBiAIIAZJGyIGIAcgBiAHSRsiBxCHgICAABoCQAJAIAAoAuTdASIIIAdqIgYgACgCTEcNACACIAhqIAdqQQBBPyAGaxCGgICAABogACgC5N0BIAdqIQYMAQsCQCAGQRRLDQAgACAGNgLk3QEgASABKAIEIAdqNgIEDAMLIAZBa2ohBgsgAEEANgIQIAAgAjYCDCAAIAY2AhRBByEGIAAQmoCAgABFDQMgACgCECIIIAAoAuTdASIJIAdqSw0DIAAgACgCTCAIayIGNgJMAkAgCCAJTw0AIAAgCSAIayIHNgLk3QEgAiACIAhqIAcQhYCAgAAaDAILIABBADYC5N0BIAEgASgCBCAIIAlraiIINgIEIAEoAggiCiAIayEHCwJAIAdBFUkNACAAIAg2AhAgACABKAIANgIMIAAgCkFraiAIIAZqIAcgBkEVakkbNgIUQQchBiAAEJqAgIAARQ0DIAAoAkwiByAAKAIQIgggASgCBGsiCUkNAyABIAg2AgQgACAHIAlrIgY2AkwgASgCCCAIayIHQRRLDQELIAIgASgCACAIaiAHIAYgByAGSRsiBxCHgICAABogACAHNgLk3QEgASABKAIEIAdqNgIECyAAKAIgIgYgACgCHCIIayEHAkAgACgCPEUNAAJAIAYgACgCLEcNACAAQQA2AiALIAEoAgwgASgCEGogACgCGCAIaiAHEIeAgIAAGiAAKAIgIQYLIAAgBjYCHCABIAEoAhAgB2oiCDYCECAAIAAoAkgiBiAHazYCSAJAIAYgB0cNAEEHIQYgACgCTA0CIAAoAmgNAiAAKAIEDQIgAEEANgJADAQLQQAhBiAIIAEoAhRGDQEgASgCBCABKAIIRw0FIAAoAuTdASAAKAJMTw0FDAELAkADQCAAKAJMIghFDQFBACEGIAEoAggiCSAHTQ0CIAEoAhQiCiABKAIQIgtNDQIgACAIIAkgB2siBiAKIAtrIgkgBiAJSRsiBiAAKAIsIAAoAiAiCWsiCiAGIApJGyIGIAggBiAISRsiBms2AkwgCSAAKAIYaiABKAIAIAdqIAYQhYCAgAAaIAAgACgCICAGaiIHNgIgAkAgACgCJCAHTw0AIAAgBzYCJAsCQCAAKAI8RQ0AAkAgByAAKAIsRw0AIABBADYCIAsgASgCDCABKAIQaiABKAIAIAEoAgRqIAYQhYCAgAAaIAAoAiAhBwsgACAHNgIcIAEgASgCECAGajYCECABIAEoAgQgBmoiBzYCBAwACwsgAEEANgJADAQLIAYPCyAHwEF/Sg0BIABBATYCQCAAIAdBEHRBgID8AHE2AkgCQCAHQcABSQ0AIABBBTYCRCAAQQA6AFEMAwsgAC0AUQ0DIABBBjYCRCAHQaABSQ0CIANCADcCACADQRBqQQA2AgAgA0EIakIANwIAQfgAIQcDQCAAIAdqQYAIOwEAIAdBAmoiB0Hk3QFHDQALCyAAQQU2AgggAEL/////DzcCAAwBCyAHQQJLDQEgAEKDgICAgAE3AkAMAAsLQQcPC0EAC5wYARR/IABBGGohAQJAIABBIGooAgAiAiAAQShqKAIAIgNPDQAgAEHoAGoiBCgCAEUNACABIAQgACgCVBCegICAABogACgCKCEDIAAoAiAhAgsCQCACIANPDQAgAEHYC2ohBSAAQbwNaiEGIABB3A1qIQcgAEHoAGohCCAAQeAVaiEJIABB1ABqIQoDQCAAKAIQIgsgACgCFEsNASAAIAAoAmQiDEEFdGogACgCdCACcSINQQF0aiIOQfgAaiEPAkACQCAAKAIAIgNBgICACEkNACAAKAIEIRAMAQsgACADQQh0IgM2AgAgACALQQFqIgQ2AhAgACAAKAIEQQh0IAAoAgwgC2otAAByIhA2AgQgBCELCwJAAkAgECADQQt2IA8vAQAiEWwiBE8NACAAIAQ2AgAgDyARQYAQIBFrQQV2ajsBACACQX9qIQMCQCACDQAgACgCLCADaiEDCwJAAkAgACgCJCIRDQBBACEDDAELIAEoAgAgA2otAAAhAwsgACAAKAJwIAJxIAAoAmwiD3QgA0EIIA9rdmpBgAxsakHkHWohDgJAAkAgDEEGSw0AQQEhAwNAIA4gA0EBdCIDaiEQAkACQCAAKAIAIgRBgICACEkNACAAKAIEIQwMAQsgACAEQQh0IgQ2AgAgACAAKAIQIg9BAWo2AhAgACAAKAIEQQh0IA8gACgCDGotAAByIgw2AgQLAkACQCAMIARBC3YgEC8BACIRbCIPSQ0AIAAgDCAPazYCBCAEIA9rIQ8gA0EBciEDIBEgEUEFdmshBAwBCyARQYAQIBFrQQV2aiEECyAAIA82AgAgECAEOwEAIANBgAJJDQALIAAoAiAhAgwBCyACIAAoAlQiD0F/c2ohAwJAIAIgD0sNACAAKAIsIANqIQMLAkACQCARDQBBACESDAELIAEoAgAgA2otAAAhEgtBASEDQYACIQ8DQCAOIBJBAXQiEiAPcSITIA9qIANqQQF0aiERAkACQCAEQf///wdNDQAgBCENDAELIAAgBEEIdCINNgIAIAAgC0EBaiIENgIQIAAgEEEIdCAAKAIMIAtqLQAAciIQNgIEIAQhCwsCQAJAIBAgDUELdiARLwEAIgxsIgRPIhQNACAMQYAQIAxrQQV2aiEMDAELIAAgECAEayIQNgIEIA0gBGshBCAMIAxBBXZrIQxBACEPCyAAIAQ2AgAgESAMOwEAIA8gE3MhDyADQQF0IBRyIgNBgAJJDQALCyAAIAJBAWo2AiAgACgCGCACaiADOgAAAkAgACgCJCAAKAIgIgJPDQAgACACNgIkC0EAIQMCQCAAKAJkIgRBBEkNAAJAIARBCUsNACAEQX1qIQMMAQsgBEF6aiEDCyAAIAM2AmQMAQsgACADIARrIgM2AgAgACAQIARrIgQ2AgQgDyARIBFBBXZrOwEAIAAgDEEBdGoiEkH4A2ohDwJAAkAgA0H///8HTQ0AIAshEwwBCyAAIANBCHQiAzYCACAAIAtBAWoiEzYCECAAIARBCHQgACgCDCALai0AAHIiBDYCBAsCQAJAIAQgA0ELdiAPLwEAIhBsIhFJDQAgACADIBFrIgw2AgAgACAEIBFrIgM2AgQgDyAQIBBBBXZrOwEAIBJBkARqIQ8CQAJAIAxB////B00NACATIREMAQsgACAMQQh0Igw2AgAgACATQQFqIhE2AhAgACADQQh0IAAoAgwgE2otAAByIgM2AgQLAkACQCADIAxBC3YgDy8BACIQbCIETw0AIAAgBDYCACAPIBBBgBAgEGtBBXZqOwEAIA5B2ARqIQ8CQCAEQf///wdLDQAgACAEQQh0IgQ2AgAgACARQQFqNgIQIAAgA0EIdCAAKAIMIBFqLQAAciIDNgIECwJAIAMgBEELdiAPLwEAIhBsIhFJDQAgACAEIBFrNgIAIAAgAyARazYCBCAPIBAgEEEFdms7AQAMAgsgACARNgIAIA8gEEGAECAQa0EFdmo7AQAgAEEBNgJoIABBCUELIAAoAmRBB0kbNgJkDAMLIAAgDCAEayIMNgIAIAAgAyAEayIDNgIEIA8gECAQQQV2azsBACASQagEaiEEAkACQCAMQf///wdNDQAgESEODAELIAAgDEEIdCIMNgIAIAAgEUEBaiIONgIQIAAgA0EIdCAAKAIMIBFqLQAAciIDNgIECwJAAkAgAyAMQQt2IAQvAQAiD2wiEE8NACAAIBA2AgAgBCAPQYAQIA9rQQV2ajsBACAAKAJYIQMMAQsgACAMIBBrIhE2AgAgACADIBBrIgM2AgQgBCAPIA9BBXZrOwEAIBJBwARqIQ8CQCARQf///wdLDQAgACARQQh0IhE2AgAgACAOQQFqNgIQIAAgA0EIdCAAKAIMIA5qLQAAciIDNgIECwJAAkAgAyARQQt2IA8vAQAiEGwiBE8NACAQQYAQIBBrQQV2aiEQIAAoAlwhAwwBCyAAIAMgBGs2AgQgACgCYCEDIAAgACgCXDYCYCARIARrIQQgECAQQQV2ayEQCyAAIAQ2AgAgDyAQOwEAIAAgACgCWDYCXAsgACAAKAJUNgJYIAAgAzYCVAsgAEEIQQsgACgCZEEHSRs2AmQgACAJIA0Qn4CAgAAMAQsgACARNgIAIA8gEEGAECAQa0EFdmo7AQAgACAAKAJcNgJgIAAgACkCVDcCWCAAQQdBCiAAKAJkQQdJGzYCZCAAIAcgDRCfgICAACAKIAAoAmgiA0F+akEDIANBBkkbQQd0akGEB2ohDUEBIQMDQCANIANBAXQiA2ohEAJAAkAgACgCACIEQYCAgAhJDQAgACgCBCEMDAELIAAgBEEIdCIENgIAIAAgACgCECIPQQFqNgIQIAAgACgCBEEIdCAPIAAoAgxqLQAAciIMNgIECwJAAkAgDCAEQQt2IBAvAQAiEWwiD0kNACAAIAwgD2s2AgQgBCAPayEPIANBAXIhAyARIBFBBXZrIQQMAQsgEUGAECARa0EFdmohBAsgACAPNgIAIBAgBDsBACADQcAASQ0ACwJAIANBQGoiBEEDSw0AIAAgBDYCVAwBCyAAIANBAXFBAnIiDzYCVCAEQQF2IRACQCAEQQ1LDQAgACAPIBBBf2oiDnQiBDYCVEEBIQ8gBSAEQQF0akHAACADa0EBdGpBfmohEkEAIQwDQCASIA9BAXQiD2ohEAJAAkAgACgCACIDQYCAgAhJDQAgACgCBCENDAELIAAgA0EIdCIDNgIAIAAgACgCECIEQQFqNgIQIAAgACgCBEEIdCAEIAAoAgxqLQAAciINNgIECwJAAkAgDSADQQt2IBAvAQAiEWwiBEkNACAAIA0gBGs2AgQgACAAKAJUQQEgDHRqNgJUIAMgBGshBCAPQQFyIQ8gESARQQV2ayEDDAELIBFBgBAgEWtBBXZqIQMLIAAgBDYCACAQIAM7AQAgDiAMQQFqIgxHDQAMAgsLIBBBe2ohECAAKAIEIQQgACgCACEDA0ACQCADQf///wdLDQAgACADQQh0IgM2AgAgACAAKAIQIhFBAWo2AhAgBEEIdCARIAAoAgxqLQAAciEECyAAIANBAXYiAzYCACAAIAQgA2siBEEfdSIRIA9BAXRqQQFqIg82AlQgACARIANxIARqIgQ2AgQgEEF/aiIQDQALIAAgD0EEdDYCVEEAIQxBASEPA0AgBiAPQQF0Ig9qIRACQAJAIAAoAgAiA0GAgIAISQ0AIAAoAgQhDQwBCyAAIANBCHQiAzYCACAAIAAoAhAiBEEBajYCECAAIAAoAgRBCHQgBCAAKAIMai0AAHIiDTYCBAsCQAJAIA0gA0ELdiAQLwEAIhFsIgRJDQAgACANIARrNgIEIAAgACgCVEEBIAx0ajYCVCADIARrIQQgD0EBciEPIBEgEUEFdmshAwwBCyARQYAQIBFrQQV2aiEDCyAAIAQ2AgAgECADOwEAIAxBAWoiDEEERw0ACwsCQCABIAggACgCVBCegICAAA0AQQAPCyAAKAIgIQILIAIgACgCKEkNAAsLQQEhAwJAIAAoAgAiBEH///8HSw0AIAAgBEEIdDYCAEEBIQMgACAAKAIQIgRBAWo2AhAgACAAKAIEQQh0IAQgACgCDGotAAByNgIECyADC3ABAX8CQEGo3gEQgICAgAAiAkUNACACQTRqIAE2AgAgAkE8aiAANgIAAkACQAJAIABBf2oOAgABAgsgAiABEICAgIAAIgA2AhggAA0BIAIQgoCAgAAMAgsgAkEANgIYIAJBOGpBADYCAAsgAg8LQQAL0gEBAn9BBiECAkAgAUEnSw0AIABBMGogAUEBcUECciABQQF2QQtqdCIBNgIAAkACQCAAQTxqKAIAIgNFDQBBBCECIAEgAEE0aigCAEsNAiAAQSxqIAE2AgAgA0ECRw0AIABBOGoiAygCACABTw0AIAAgATYCOCAAKAIYEIKAgIAAIAAgACgCMBCAgICAACIBNgIYIAENAEEDIQIMAQtBACECIABBADYCQCAAQdAAakEBOgAAIABB6ABqQQA2AgAgAEHk3QFqIQMLIANBADYCAAsgAgsjAAJAIABBPGooAgBFDQAgACgCGBCCgICAAAsgABCCgICAAAvHAQEDf0EAIQMCQCAAKAIMIAJNDQAgACgCGCACTQ0AIAEgASgCACIDIAAoAhAgACgCCCIEayIFIAMgBSADSRsiBWs2AgAgBCACQX9zaiEDAkAgBCACSw0AIAAoAhQgA2ohAwsDQCAAKAIAIgIgA2otAAAhASAAIAAoAggiBEEBajYCCCACIARqIAE6AABBACADQQFqIgMgAyAAKAIURhshAyAFQX9qIgUNAAtBASEDIAAoAgwgACgCCCIFTw0AIAAgBTYCDAsgAwvoBAEGfwJAAkAgACgCACIDQYCAgAhJDQAgACgCBCEEDAELIAAgA0EIdCIDNgIAIAAgACgCECIFQQFqNgIQIAAgACgCBEEIdCAFIAAoAgxqLQAAciIENgIECwJAAkAgBCADQQt2IAEvAQAiBWwiBk8NACAAIAY2AgAgASAFQYAQIAVrQQV2ajsBACABIAJBBHRqQQRqIQdBCCEIQQIhAQwBCyAAIAMgBmsiAzYCACAAIAQgBmsiBDYCBCABIAUgBUEFdms7AQACQCADQf///wdLDQAgACADQQh0IgM2AgAgACAAKAIQIgVBAWo2AhAgACAEQQh0IAUgACgCDGotAAByIgQ2AgQLAkAgBCADQQt2IAEvAQIiBWwiBk8NACAAIAY2AgAgASAFQYAQIAVrQQV2ajsBAiABIAJBBHRqQYQCaiEHQQghCEEKIQEMAQsgACADIAZrNgIAIAAgBCAGazYCBCABIAUgBUEFdms7AQIgAUGEBGohB0GAAiEIQRIhAQsgAEHoAGogATYCAEEBIQEDQCAHIAFBAXQiAWohBAJAAkAgACgCACIDQYCAgAhJDQAgACgCBCECDAELIAAgA0EIdCIDNgIAIAAgACgCECIFQQFqNgIQIAAgACgCBEEIdCAFIAAoAgxqLQAAciICNgIECwJAAkAgAiADQQt2IAQvAQAiBmwiBUkNACAAIAIgBWs2AgQgAyAFayEFIAFBAXIhASAGIAZBBXZrIQMMAQsgBkGAECAGa0EFdmohAwsgACAFNgIAIAQgAzsBACABIAhJDQALIABB6ABqIgAgASAIayAAKAIAajYCAAsLNQEAQYAICy4IAAAAEAAAABgAAAAgAAAAKAAAADAAAABAAAAAUAAAAIAAAAAAAQAA/Td6WFoA"}),(s=>{s.exports=n})],t={};function A(s){var r=t[s];if(r!==void 0)return r.exports;var o=t[s]={exports:{}};return e[s](o,o.exports,A),o.exports}A.d=(s,r)=>{for(var o in r)A.o(r,o)&&!A.o(s,o)&&Object.defineProperty(s,o,{enumerable:!0,get:r[o]})},A.o=(s,r)=>Object.prototype.hasOwnProperty.call(s,r),A.r=s=>{typeof Symbol<"u"&&Symbol.toStringTag&&Object.defineProperty(s,Symbol.toStringTag,{value:"Module"}),Object.defineProperty(s,"__esModule",{value:!0})};var i={};return(()=>{A.r(i),A.d(i,{XzReadableStream:()=>h});var s=A(1);let r=globalThis.ReadableStream||A(2).ReadableStream,o=0,g=1;class d{constructor(c){this.exports=c.exports,this.memory=this.exports.memory,this.ptr=this.exports.create_context(),this._refresh(),this.bufSize=this.mem32[0],this.inStart=this.mem32[1]-this.ptr,this.inEnd=this.inStart+this.bufSize,this.outStart=this.mem32[4]-this.ptr}supplyInput(c){this._refresh(),this.mem8.subarray(this.inStart,this.inEnd).set(c,0),this.exports.supply_input(this.ptr,c.byteLength),this._refresh()}getNextOutput(){let c=this.exports.get_next_output(this.ptr);if(this._refresh(),c!==o&&c!==g)throw new Error(`get_next_output failed with error code ${c}`);return{outChunk:this.mem8.slice(this.outStart,this.outStart+this.mem32[5]),finished:c===g}}needsMoreInput(){return this.mem32[2]===this.mem32[3]}outputBufferIsFull(){return this.mem32[5]===this.bufSize}resetOutputBuffer(){this.outPos=this.mem32[5]=0}dispose(){this.exports.destroy_context(this.ptr),this.exports=null}_refresh(){this.memory.buffer!==this.mem8?.buffer&&(this.mem8=new Uint8Array(this.memory.buffer,this.ptr),this.mem32=new Uint32Array(this.memory.buffer,this.ptr))}}class u{constructor(){this.locked=!1,this.waitQueue=[]}async acquire(){if(!this.locked){this.locked=!0;return}return new Promise(c=>{this.waitQueue.push(c)})}release(){this.waitQueue.length>0?this.waitQueue.shift()():this.locked=!1}}class h extends r{static _moduleInstancePromise;static _moduleInstance;static _contextMutex=new u;static async _getModuleInstance(){let c=s.replace("data:application/wasm;base64,",""),l=Uint8Array.from(atob(c),M=>M.charCodeAt(0)).buffer,E={},_=await WebAssembly.instantiate(l,E);h._moduleInstance=_.instance}constructor(c){let l,E=null,_=c.getReader();super({async start(M){await h._contextMutex.acquire();try{h._moduleInstance||await(h._moduleInstancePromise||(h._moduleInstancePromise=h._getModuleInstance())),l=new d(h._moduleInstance)}catch(v){throw h._contextMutex.release(),v}},async pull(M){try{if(l.needsMoreInput()){if(E===null||E.byteLength===0){let{done:it,value:nt}=await _.read();it||(E=nt)}let ue=Math.min(l.bufSize,E.byteLength);l.supplyInput(E.subarray(0,ue)),E=E.subarray(ue)}let v=l.getNextOutput();M.enqueue(v.outChunk),l.resetOutputBuffer(),v.finished&&(l.dispose(),h._contextMutex.release(),M.close())}catch(v){throw l&&l.dispose(),h._contextMutex.release(),v}},cancel(){try{return l&&l.dispose(),_.cancel()}finally{h._contextMutex.release()}}})}}})(),i})())});function Be(n){let e,t;try{let s=B(n,a.__wbindgen_malloc,a.__wbindgen_realloc),r=I,o=a.normalizeLink(s,r);var A=o[0],i=o[1];if(o[3])throw A=0,i=0,f(o[2]);return e=A,t=i,m(A,i)}finally{a.__wbindgen_free(e,t,1)}}function we(n){let e=ie(n,a.__wbindgen_malloc),t=I,A=a.verifyFile(e,t);if(A[2])throw f(A[1]);return f(A[0])}function ht(){return{__proto__:null,"./gust_wasm_bg.js":{__proto__:null,__wbg_Error_02b8ce375795f720:function(e,t){return Error(m(e,t))},__wbg_String_8564e559799eccda:function(e,t){let A=String(t),i=B(A,a.__wbindgen_malloc,a.__wbindgen_realloc),s=I;w().setInt32((e>>>0)+4,s,!0),w().setInt32((e>>>0)+0,i,!0)},__wbg___wbindgen_string_get_034cf9622094c65b:function(e,t){let A=t,i=typeof A=="string"?A:void 0;var s=D(i)?0:B(i,a.__wbindgen_malloc,a.__wbindgen_realloc),r=I;w().setInt32((e>>>0)+4,r,!0),w().setInt32((e>>>0)+0,s,!0)},__wbg___wbindgen_throw_5fdf39e2e70b75b3:function(e,t){throw new Error(m(e,t))},__wbg_from_f741e2e8467abdf2:function(e){return Array.from(e)},__wbg_getItem_abf1b245fdb46593:function(){return pe(function(e,t,A){let i=localStorage.getItem(m(t,A));var s=D(i)?0:B(i,a.__wbindgen_malloc,a.__wbindgen_realloc),r=I;w().setInt32((e>>>0)+4,r,!0),w().setInt32((e>>>0)+0,s,!0)},arguments)},__wbg_new_5171a2fe04949f0c:function(e){return new Uint8Array(e)},__wbg_new_5c129466051b228f:function(){return new Object},__wbg_new_60348465cee0d6ac:function(){return new Array},__wbg_now_7fcb5ee350f9712c:function(){return Date.now()},__wbg_now_a5a2373c50191336:function(){return performance.now()},__wbg_setItem_81d6b6f1c396357f:function(){return pe(function(e,t,A,i){localStorage.setItem(m(e,t),m(A,i))},arguments)},__wbg_set_8d34fee8070a4c9f:function(e,t,A){e[t>>>0]=A},__wbg_set_e4b9a833d288759a:function(e,t,A){e[t]=A},__wbg_static_accessor_USER_AGENT_8a7da17a44944a12:function(e){let t=navigator.userAgent,A=B(t,a.__wbindgen_malloc,a.__wbindgen_realloc),i=I;w().setInt32((e>>>0)+4,i,!0),w().setInt32((e>>>0)+0,A,!0)},__wbindgen_generic_0000000000000001:function(e){return e},__wbindgen_generic_0000000000000002:function(e,t){return It(e,t)},__wbindgen_generic_0000000000000003:function(e,t){return m(e,t)},__wbindgen_generic_0000000000000004:function(e){return BigInt.asUintN(64,e)},__wbindgen_init_externref_table:function(){let e=a.__wbindgen_externrefs;e.set(0,void 0),e.set(1024,void 0),e.set(1025,null),e.set(1026,!0),e.set(1027,!1)}}}}function me(n){let e=a.__externref_table_alloc();return a.__wbindgen_externrefs.set(e,n),e}function It(n,e){return n=n>>>0,b().subarray(n/1,n/1+e)}function w(){return(y===null||y.buffer.detached===!0||y.buffer.detached===void 0&&y.buffer!==a.memory.buffer)&&(y=new DataView(a.memory.buffer)),y}function m(n,e){if(n=n>>>0,e<=12){let t=b(),A=n+e,i="",s=n;for(;s+4<=A;s+=4){let r=t[s],o=t[s+1],g=t[s+2],d=t[s+3];if((r|o|g|d)>127)break;i+=String.fromCharCode(r,o,g,d)}for(;s<A&&!(t[s]>127);s++)i+=String.fromCharCode(t[s]);if(s===A)return i}return Et(b().subarray(n,n+e))}function b(){return(T===null||T.byteLength===0)&&(T=new Uint8Array(a.memory.buffer)),T}function pe(n,e){try{return n.apply(this,e)}catch(t){let A=me(t);return a.__wbindgen_exn_store(A),null}}function D(n){return n==null}function ie(n,e){let t=e(n.length*1,1)>>>0;return b().set(n,t/1),I=n.length,t}function Ct(n,e){let t=e(n.length*4,4)>>>0;for(let A=0;A<n.length;A++){let i=me(n[A]);w().setUint32(t+4*A,i,!0)}return I=n.length,t}function B(n,e,t){if(t===void 0){let o=x.encode(n),g=e(o.length,1)>>>0;return b().subarray(g,g+o.length).set(o),I=o.length,g}let A=n.length,i=e(A,1)>>>0,s=b(),r=0;for(;r<A;r++){let o=n.charCodeAt(r);if(o>127)break;s[i+r]=o}if(r!==A){r!==0&&(n=n.slice(r)),i=t(i,A,A=r+n.length*3,1)>>>0;let o=b().subarray(i+r,i+A),g=x.encodeInto(n,o);r+=g.written,i=t(i,A,r,1)>>>0}return I=r,i}function f(n){let e=a.__wbindgen_externrefs.get(n);return a.__externref_table_dealloc(n),e}function Et(n){return Ae+=n.length,Ae>=ut&&(P=new TextDecoder("utf-8",{ignoreBOM:!0}),P.decode(),Ae=n.length),P.decode(n)}function pt(n,e){return Qt=n,a=n.exports,ft=e,y=null,T=null,a.__wbindgen_start(),a}async function Bt(n,e){if(typeof Response=="function"&&n instanceof Response){if(!n.ok)throw new Error(`failed to fetch Wasm: ${n.status} ${n.statusText} fetching '${n.url}'`);if(typeof WebAssembly.instantiateStreaming=="function")try{return await WebAssembly.instantiateStreaming(n,e)}catch(i){if(t(n.type)&&n.headers.get("Content-Type")!=="application/wasm")console.warn("`WebAssembly.instantiateStreaming` failed because your server does not serve Wasm with `application/wasm` MIME type. Falling back to `WebAssembly.instantiate` which is slower. Original error:\n",i);else throw i}let A=await n.arrayBuffer();return await WebAssembly.instantiate(A,e)}else{let A=await WebAssembly.instantiate(n,e);return A instanceof WebAssembly.Instance?{instance:A,module:n}:A}function t(A){switch(A){case"basic":case"cors":case"default":return!0}return!1}}async function ye(n){return a!==void 0?a:(R===void 0&&(R=wt(n),R.catch(()=>{R=void 0})),R)}async function wt(n){n!==void 0&&(Object.getPrototypeOf(n)===Object.prototype?{module_or_path:n}=n:console.warn("using deprecated parameters for the initialization function; pass a single object instead")),n===void 0&&(n=new URL("gust_wasm_bg.wasm",import.meta.url));let e=ht();(typeof n=="string"||typeof Request=="function"&&n instanceof Request||typeof URL=="function"&&n instanceof URL)&&(n=fetch(n));let{instance:t,module:A}=await Bt(await n,e);return pt(t,A)}var k,Qe,y,T,P,ut,Ae,x,I,ft,Qt,a,R,ne=C(()=>{"use strict";k=class{__destroy_into_raw(){let e=this.__wbg_ptr;return this.__wbg_ptr=0,Qe.unregister(this),e}free(){let e=this.__destroy_into_raw();a.__wbg_browserviewer_free(e,0)}getStatus(){let e=a.browserviewer_getStatus(this.__wbg_ptr);if(e[2])throw f(e[1]);return f(e[0])}handleClose(e,t){a.browserviewer_handleClose(this.__wbg_ptr,e,t)}handleDisplayed(e){a.browserviewer_handleDisplayed(this.__wbg_ptr,e)}handleMessage(e,t){let A=+e,i=ie(t,a.__wbindgen_malloc),s=I;a.browserviewer_handleMessage(this.__wbg_ptr,A,i,s)}handleOpen(e){a.browserviewer_handleOpen(this.__wbg_ptr,e)}handleTimeout(){a.browserviewer_handleTimeout(this.__wbg_ptr)}get link(){let e,t;try{let A=a.browserviewer_link(this.__wbg_ptr);return e=A[0],t=A[1],m(A[0],A[1])}finally{a.__wbindgen_free(e,t,1)}}constructor(e,t,A,i,s){let r=+s,o,g,d,u,h,p,c,l;try{o=B(e,a.__wbindgen_malloc,a.__wbindgen_realloc),g=I,d=D(t)?0:B(t,a.__wbindgen_malloc,a.__wbindgen_realloc),u=I,h=ie(A,a.__wbindgen_malloc),p=I,c=Ct(i,a.__wbindgen_malloc),l=I}catch(_){throw c&&(a.__externref_drop_slice(c,l),a.__wbindgen_free(c,l*4,4)),h&&a.__wbindgen_free(h,p*1,1),d&&a.__wbindgen_free(d,u*1,1),o&&a.__wbindgen_free(o,g*1,1),_}let E=a.browserviewer_new(o,g,d,u,h,p,c,l,r);if(E[2])throw f(E[1]);return this.__wbg_ptr=E[0],Qe.register(this,this.__wbg_ptr,this),this}pollOutput(){let e=a.browserviewer_pollOutput(this.__wbg_ptr);if(e[2])throw f(e[1]);return f(e[0])}removeAudio(){a.browserviewer_removeAudio(this.__wbg_ptr)}seekTo(e,t){let A=a.browserviewer_seekTo(this.__wbg_ptr,e,!D(t),D(t)?0:t);if(A[1])throw f(A[0])}selectRendition(e,t){let A,i,s,r;try{A=B(e,a.__wbindgen_malloc,a.__wbindgen_realloc),i=I,s=D(t)?0:B(t,a.__wbindgen_malloc,a.__wbindgen_realloc),r=I}catch(o){throw s&&a.__wbindgen_free(s,r*1,1),A&&a.__wbindgen_free(A,i*1,1),o}a.browserviewer_selectRendition(this.__wbg_ptr,A,i,s,r)}setPaused(e){a.browserviewer_setPaused(this.__wbg_ptr,e)}takeFinalGap(){let e=a.browserviewer_takeFinalGap(this.__wbg_ptr);if(e[2])throw f(e[1]);return f(e[0])}watchChannel(e){let t=B(e,a.__wbindgen_malloc,a.__wbindgen_realloc),A=I,i=a.browserviewer_watchChannel(this.__wbg_ptr,t,A);if(i[1])throw f(i[0])}};Symbol.dispose&&(k.prototype[Symbol.dispose]=k.prototype.free);Qe=typeof FinalizationRegistry>"u"?{register:()=>{},unregister:()=>{}}:new FinalizationRegistry(n=>a.__wbg_browserviewer_free(n,1));y=null;T=null;P=new TextDecoder("utf-8",{ignoreBOM:!0});P.decode();ut=2146435072,Ae=0;x=new TextEncoder;"encodeInto"in x||(x.encodeInto=function(n,e){let t=x.encode(n);return e.set(t),{read:n.length,written:t.length}});I=0});var Q,J=C(()=>{"use strict";Q=class extends Error{constructor(t,A){super(A instanceof Error?A.message:String(A));this.reason=t}reason}});async function Se(n){let e=new URLSearchParams(n.split("?").slice(1).join("?")).getAll("seed"),t=new Set([new URL("seeds.txt",import.meta.url).href,...e.filter(s=>/^https?:/i.test(s)).slice(0,8)]),A=new AbortController;return setTimeout(()=>A.abort(),1500),(await Promise.allSettled([...t].map(async s=>{let r=await be(s,A.signal),o=Number(/^pages browser (\d{1,3})\s*$/m.exec(r)?.[1]??1),g=new URL(`seeds-browser-${o}-${se%o}.txt`,s).href,d=o>1?await be(g,A.signal).catch(()=>r):r;return setTimeout(()=>A.abort(),250),d}))).flatMap(s=>s.status==="fulfilled"?[s.value]:[])}async function be(n,e){let t=await fetch(n,{signal:e,credentials:"omit"});if(!t.ok)throw new Error(`${n} returned HTTP status ${t.status}`);return(await t.text()).slice(0,1048576)}var se,re=C(()=>{"use strict";se=crypto.getRandomValues(new Uint8Array(1))[0]});function H(){return oe??=bt().catch(n=>{throw oe=void 0,new Q("load_failed",n)}),oe}async function bt(){let n=await fetch(new URL("gust-player.wasm",import.meta.url));if(!n.ok)throw new Error(`gust-player.wasm has HTTP status ${n.status}`);let e=new _e.XzReadableStream(n.body),t={"Content-Type":"application/wasm"};return ye({module_or_path:new Response(e,{headers:t})})}function ve(n){return ae("invalid_link",()=>Be(n))}function De(n){return ae("invalid_file",()=>we(n))}function ae(n,e){try{return e()}catch(t){throw new Q(n,t)}}var _e,yt,oe,G,Y=C(()=>{"use strict";_e=lt(fe(),1);ne();ne();J();re();yt=1<<20;G=class{#e;#A;#t=new Map;#i=!1;constructor(e,t){let A=crypto.getRandomValues(new Uint8Array(32));this.#e=ae("invalid_link",()=>new k(e.link,e.onlyRelay,A,e.seedLists,se)),this.#A=t}get link(){return this.#e.link}getStatus(){return this.#e.getStatus()}updateViewer(e){e?.(this.#e),this.#e.handleTimeout();for(let t;!this.#i&&(t=this.#e.pollOutput());)t.kind==="connect"?this.#n(t.connection,t.url,t.protocol):t.kind==="send"?this.#r(t.connection,t.frame):t.kind==="close"?this.#s(t.connection):this.#A(t)}close(){this.#i=!0;for(let e of this.#t.keys())this.#s(e)}#n(e,t,A){let i;try{i=new WebSocket(t,A)}catch{this.#e.handleClose(e,!1);return}let s={socket:i,pendingFrames:[]};this.#t.set(e,s),i.binaryType="arraybuffer",i.onopen=()=>{s.pendingFrames?.forEach(r=>i.send(r)),s.pendingFrames=void 0,this.updateViewer(r=>r.handleOpen(e))},i.onmessage=({data:r})=>{let o=r instanceof ArrayBuffer?new Uint8Array(r):new Uint8Array;this.updateViewer(g=>g.handleMessage(e,o.subarray(0,yt)))},i.onclose=()=>{this.#t.delete(e),this.updateViewer(r=>r.handleClose(e,!s.pendingFrames))}}#r(e,t){let A=this.#t.get(e);A?.pendingFrames?A.pendingFrames.push(t):A?.socket.send(t)}#s(e){let t=this.#t.get(e)?.socket;t&&(this.#t.delete(e),t.onopen=t.onmessage=t.onclose=null,t.close())}}});async function ke(n,e){if(n.size>St)throw new Q("invalid_file","it exceeds 512 MiB; check it with `gust verify`");let t,A=()=>t?.terminate();e.addEventListener("abort",A);let i=await new Promise((s,r)=>{t=new Worker(import.meta.url,{type:"module"}),t.onmessage=({data:o})=>s(o),t.onerror=r,t.postMessage({file:n,storedItems:_t()})}).catch(()=>Ne(n)).finally(A);if("reason"in i)throw new Q(i.reason,i.message);return i}function Me(){onmessage=async({data:{file:n,storedItems:e}})=>{Object.assign(globalThis,{localStorage:{getItem:t=>e.get(t)}}),postMessage(await Ne(n))}}async function Ne(n){try{let[e]=await Promise.all([n.arrayBuffer(),H()]),t=De(new Uint8Array(e));return{...t,movie:new Blob([t.movie],{type:"video/mp4"})}}catch(e){let{reason:t,message:A}=e instanceof Q?e:new Q("invalid_file",e);return{reason:t,message:A}}}function _t(){try{return new Map(Object.entries(localStorage))}catch{return new Map}}var St,ge=C(()=>{"use strict";Y();J();St=512<<20});function Te({mimeType:n,orientation:e}){return`${n.split("/")[0]} ${n.includes(",")} ${e.join()}`}var Re,S,de=C(()=>{"use strict";Re=window.ManagedMediaSource??window.MediaSource;S=class{#e;#A;#t;#i=new AbortController;#n=[];#r=[];#s;#o;#d;#l=!1;#I=!1;#g=!1;static isSupported(e){return Re?.isTypeSupported(e)??!1}constructor(e,t,A){this.#e=e,this.#s=t.mimeType,this.#o=Te(t),this.#t=A,this.#A=new Re;let i={once:!0,signal:this.#i.signal};this.#A.addEventListener("sourceopen",()=>this.#u(),i),e.disableRemotePlayback=!0,e.src=URL.createObjectURL(this.#A)}isCompatible(e){return Te(e)===this.#o}get isStarted(){return this.#I}startAt(e){this.#I=!0,this.#e.currentTime=e,this.#c()}appendFragment(e){e.init&&(e.hasNewInit&&this.#l&&this.#n.push({mimeType:e.mimeType}),(e.hasNewInit||!this.#l)&&this.#n.push(e.init),this.#l=!0,this.#r.push(e.startSeconds+2)),this.#n.push(e.data),this.#g=!1,this.#c()}endStream(){this.#g||(this.#g=!0,this.#n.push("end"),this.#c())}detach(){this.#i.abort(),URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}#u(){this.#d=this.#A.addSourceBuffer(this.#s),this.#A.setLiveSeekableRange(0,1e9),this.#d.timestampOffset=2;let e={signal:this.#i.signal};this.#d.addEventListener("updateend",()=>this.#c(),e),this.#e.addEventListener("error",()=>this.#C(this.#e.error?.message),e),this.#c()}#c(){let e=this.#d;if(!(!this.#I||!e||e.updating))try{if(this.#f(e))return;for(;!e.updating&&this.#n.length>0;){let t=this.#n.shift();t instanceof Uint8Array?e.appendBuffer(t):t!=="end"?e.changeType(t.mimeType):this.#A.readyState==="open"&&this.#A.endOfStream()}}catch(t){this.#C(t)}}#C(e){console.warn("gust-player: cannot play media:",e),this.#t()}#f(e){let[,t]=this.#r;return t===void 0||t>this.#e.currentTime-10||e.buffered.length===0?!1:(this.#r.shift(),e.remove(0,t-.25),e.updating)}}});var O,xe=C(()=>{"use strict";O=class{#e=.35;#A;#t=1;get targetSeconds(){return this.#e}handleUnderrun(){this.#e=Math.min(this.#e*1.6,2.5)}handleSeek(){this.#A=void 0}updateRate(e,t){let A=Math.exp(-t/120);this.#e=Math.max(this.#e*A,.35);let i=1-Math.exp(-t/.5);this.#A??=e,this.#A+=i*(e-this.#A);let s=this.#A/this.#e-1;return s>1?this.#t=1.3:s>.3?this.#t=1.1:s<-.3?this.#t=.9:Math.sign(s)!==Math.sign(this.#t-1)&&(this.#t=1),this.#t}}});var K,Fe=C(()=>{"use strict";K=class{#e=1/0;#A=-1/0;#t=0;#i=0;#n=0;#r=0;handleFrame(e,t,A){let i=this.#s(),s=t-this.#n<=e.length||A-this.#r>=e.length;if([this.#n,this.#r]=[t,A],!(!s||i-this.#A>5e3))for(let r of e)this.#i+=r,this.#t=i}takeSkippedSeconds(){if(this.#s()-this.#t<500)return 0;let e=this.#i;return this.#i=0,e}#s(){let e=performance.now();return e-this.#e>1500&&(this.#A=e),this.#e=document.hidden?1/0:e,e}}});var vt,U,Dt,kt,Mt,F,Nt,Rt,Tt,Le,q,Pe=C(()=>{"use strict";xe();de();Fe();vt=1,U=.5,Dt=650,kt=3e3,Mt=.15,F=.5,Nt=.05,Rt=5e-4,Tt=12,Le=1500,q=class{isFollowingEdge=!0;#e;#A;#t=new O;#i=new K;#n=new AbortController;#r=0;#s;#o=[];#d=[];#l;#I={seconds:0,timeMs:-1/0};#g=!1;#u=!0;#c=!1;#C;#f=0;#E;#Q=0;#y=0;constructor(e,t){this.#e=e,this.#A=t;let A=(i,s)=>e.addEventListener(i,s,{signal:this.#n.signal});A("pause",()=>this.#g||=!e.ended&&!this.#B),A("play",()=>this.setPaused(!1)),A("playing",()=>this.#c=!0),A("waiting",()=>{this.#c&&!e.seeking&&this.#t.handleUnderrun()}),A("seeked",()=>{this.#y=(performance.now()-this.#Q)/1e3}),this.#k()}get isPaused(){return this.#g}get hasPlayed(){return this.#c}get isAdvancing(){let e=performance.now()-this.#I.timeMs<Le;return this.#c&&e&&!this.#e.ended}get isAudioOnly(){return this.#c&&!this.#u}get hasMedia(){let e=this.#e.readyState>=HTMLMediaElement.HAVE_CURRENT_DATA;return this.#c||e&&!this.isFollowingEdge}get hasUnplayedMedia(){return this.#d.length>0?!0:this.#a(this.#e.currentTime,1/0)>F&&!this.#e.ended}get rendition(){return this.#o[0]?.rendition}get isBufferFull(){let e=this.#d.at(-1)??this.#o.at(-1),t=this.#s?.isStarted?this.#e.currentTime:this.#o.find(({isPreroll:A})=>!A&&!this.isFollowingEdge)?.startSeconds;return(e?.endSeconds??0)-(t??1/0)>Tt}get targetBufferSeconds(){return this.#t.targetSeconds}get#B(){return document.hidden&&this.#e.muted}pushFragment(e){if(this.#d.length>0)return this.#p(e);if(this.#s?.isCompatible(e)===!1){if(!(e.isPreroll||this.isFollowingEdge&&!this.#g))return this.#p(e);this.interruptMedia("late")}if(!this.#s&&!e.init)return;this.#s??=new S(this.#e,e,()=>this.interruptMedia("undecodable")),this.#u=e.mimeType.startsWith("video/");let t={...e};t.data=t.init=void 0,t.startSeconds+=2,t.endSeconds+=2,t.displaySeconds+=2-Rt,this.#o.push(t),e.backlogMs<=Dt||!this.isFollowingEdge?this.#C=void 0:this.#C??=performance.now()+kt,this.#s.appendFragment(e)}endStream(){this.#s?.endStream()}reportFinalGap({endCaptureTimeMs:e,reason:t}){let A=this.#d.at(-1)??this.#o.at(-1),i=A?{captureTimeMs:A.captureTimeMs+(A.endSeconds-A.startSeconds)*1e3,reason:t}:this.#l;A||(this.#l=void 0);let s=(e-(i?.captureTimeMs??1/0))/1e3;i&&s>U&&this.#A.handleGap({seconds:s,reason:i.reason})}discardMedia(){this.#s?.detach(),this.#s=void 0,this.#o=[],this.#d=[],this.#c=!1}interruptMedia(e){let[t]=this.#o;t&&this.hasMedia&&(this.#l??={captureTimeMs:t.captureTimeMs,reason:e}),this.discardMedia()}resetPosition(){this.#l=void 0,this.discardMedia()}close(){this.discardMedia(),this.#n.abort(),this.#e.cancelVideoFrameCallback(this.#r)}setPaused(e){this.#g&&(this.#I.timeMs=performance.now()),this.#g=e,e&&this.#e.pause()}checkSuspension(){let e=this.#i.takeSkippedSeconds();e>U&&this.#A.handleGap({seconds:e,reason:this.isFollowingEdge?"late":"suspended"})}updatePosition(){let e=this.#e,t=performance.now(),A=(t-this.#f)/1e3;this.#f=t,e.currentTime!==this.#I.seconds&&(this.#I={seconds:e.currentTime,timeMs:t});let s=(this.#o.find(({endSeconds:r})=>r>e.currentTime)?.hasVideo??this.#u)&&!document.hidden;this.#c&&!s&&!e.seeking&&this.#N(e.currentTime),this.#v(),this.#b(),!(t<(this.#C??0)&&!this.isBufferFull)&&(this.#s?.isStarted===!1&&this.#w(this.#s),this.#g&&!this.isFollowingEdge&&!this.hasMedia&&this.#_(),!(e.buffered.length===0||this.#g)&&(this.isFollowingEdge?e.seeking||this.#h(A):e.playbackRate=1,this.#_(),e.paused&&!e.ended&&this.#m()))}#p(e){this.#d.push(e),this.endStream()}#b(){let e=this.#d;if(e.length===0||this.#g)return;let A=this.#a(this.#e.currentTime,1/0)<=(this.isAdvancing?0:F);!this.isFollowingEdge&&!this.#e.ended&&!A||(this.interruptMedia("late"),e.forEach(i=>this.pushFragment(i)))}#w(e){for(;this.#o[1]?.isPreroll;)this.#o.shift();let[t]=this.#o;t?.isPreroll&&(t.gap=void 0);let A=t?.startSeconds??0,s=(this.#o.at(-1)?.endSeconds??0)-this.#t.targetSeconds,r=this.isFollowingEdge&&s>A;this.#Q=performance.now(),this.#t.handleSeek();let o=r?s+Mt:A;this.#D(0,o),e.startAt(o)}async#m(){try{await this.#e.play()}catch(e){if(!(e instanceof DOMException&&e.name==="NotAllowedError"))return;this.#g=this.#e.muted,this.#e.muted=!0,this.#g||await this.#m()}}#h(e){let{buffered:t,currentTime:A}=this.#e,i=this.#o.at(-1)?.endSeconds??0,s=Math.min(t.end(t.length-1),i)-A,r=s-this.#t.targetSeconds,o=vt+this.#y;if(r>o){let g=this.#a(A,A+r);this.#c&&g>U&&this.#A.handleGap({seconds:g,reason:"late"}),this.#S(A+r)}else this.#e.playbackRate=this.#t.updateRate(s,e)}#a(e,t){return this.#o.map(({startSeconds:i,endSeconds:s})=>Math.min(s,t)-Math.max(i,e)).reduce((i,s)=>i+Math.max(s,0),0)}#v(){let{buffered:e,currentTime:t,readyState:A,seeking:i}=this.#e;if(A>=HTMLMediaElement.HAVE_FUTURE_DATA||i||e.length===0)return;let s=this.#o.find(({gap:g,hasNewInit:d,startSeconds:u})=>(!!g||d)&&u>t);if(!s||!this.isFollowingEdge||!this.#c||this.#g)return;let r=s.startSeconds+Nt;s.startSeconds<t+F&&r<e.end(e.length-1)&&this.#S(r)}#_(){let{buffered:e,currentTime:t,readyState:A}=this.#e,i=this.#E;if(this.#E=void 0,!(A>=HTMLMediaElement.HAVE_FUTURE_DATA))for(let s=0;s<e.length;s++){if(e.start(s)>t)return this.#S(e.start(s)+.001);if(!(e.end(s)<=t+F)){this.#E=i??performance.now(),performance.now()-this.#E>Le&&!this.#e.seeking&&this.#S(t+F/2);return}}}#S(e){this.#Q=performance.now(),this.#t.handleSeek(),this.#D(this.#e.currentTime,e),this.#e.currentTime=e}#D(e,t){for(let A of this.#o)A.endSeconds>e&&A.startSeconds<t&&(A.isSkipped=!0)}#k(){this.#r=this.#e.requestVideoFrameCallback((e,{mediaTime:t,presentedFrames:A})=>{this.#k();let i=this.#o.slice(1).filter(({endSeconds:r,hasVideo:o,isSkipped:g})=>r<=t&&o&&!g).map(({startSeconds:r,endSeconds:o})=>o-r),{droppedVideoFrames:s}=this.#e.getVideoPlaybackQuality();this.#i.handleFrame(i,A,s),this.#N(t)})}#M(e){let[t]=this.#o;if(!this.#l||!t)return;let{captureTimeMs:A,reason:i}=this.#l;this.#l=void 0;let r=((this.#o.findLast(({startSeconds:o})=>o<=e)??t).captureTimeMs-A)/1e3;r>U&&(t.gap={seconds:r,reason:t.gap?.reason??i})}#N(e){let t=this.#o;if(this.#s?.isStarted){for(this.#M(e);t[0]&&(t[0].gap&&this.#A.handleGap(t[0].gap),t[0].gap=void 0,!(!t[1]||t[1].displaySeconds>e));)t.shift();t[0]&&this.#A.handleDisplayed(t[0].captureTimeMs,t[0].sequence)}}}});function le({state:n,reason:e}){return(e&&Ft[e])??xt[n]}function V(n,e){return`Gap: ${n<1?"under 1":Math.round(n)} s ${Lt[e]??"missing"}`}function Je(n){return`Nothing to replay: ${n?"the streamer revoked the key of this video":"no saved show has video"}`}function Ge(n,e){return`The streamer's signatures are valid. ${e?"It is the whole show.":"It has no signed end, so it may be only part of a show."} ${n?"Later revocations and the C2PA credentials":"Later revocations"} are not checked; gust verify checks them.`}function He({first:n,title:e}){let t=new Date(n*1e3).toLocaleTimeString([],{timeStyle:"short"});return e?`${t} ${e}`:t}function Ye(n,e=n){return n==="auto"?e===n?"Auto":`Auto (${e})`:e===n?n:`${e} \u2192 ${n}`}function Oe(n,e){return n==="live"?`${(Math.ceil(e/100)/10).toFixed(1)} s delay`:n==="rewind"?`${he(e/1e3)} behind`:""}function he(n){let e=Math.floor(n),[t,A]=[Math.floor(e/3600),Math.floor(e/60)%60],i=s=>String(s).padStart(2,"0");return`${t?`${t}:${i(A)}`:A}:${i(e%60)}`}var xt,Ft,Lt,W=C(()=>{"use strict";xt={idle:["Idle","No channel is selected."],starting:["Starting"],live:["Verified live"],rewind:["Verified replay"],file:["Verified recording"],paused:["Paused"],stalled:["Stalled","No verified video is arriving. Playback resumes automatically."],ended:["Ended","The streamer ended this broadcast."],revoked:["Key revoked","The streamer revoked the key that signed this video. Playback resumes with a new key."],compromised:["Compromised","Two conflicting streams were signed with this channel's keys. Nothing plays until the streamer revokes them."],error:["Cannot play","The player failed."]},Ft={not_live_yet:["Not live yet","Playback starts when the streamer goes live. If they are live already, check the link."],streamer_offline:["Streamer offline","The stream stopped without being ended. Playback resumes if it returns."],encoder_stopped:["No video","The streamer is connected, but their encoder is sending nothing."],retired:["Channel retired","The streamer closed this channel permanently."],not_admitted:["Channel not admitted","This network has removed the channel, or has never admitted it."],unconfirmed:["Checking the key","Too few relays have answered to rule out a revocation."],relays_busy:["Relays busy","The relays are full. The player keeps trying."],unreachable:["No connection","No relay is reachable. Check your connection, and that the link is complete."],holders_unreachable:["Replay unavailable","The relays that hold this video do not answer."],slow_connection:["Connection too slow","The stream needs more bandwidth than your connection delivers."],delayed:["Stalled","The video is arriving too late to be proven live."],awaiting_keyframe:["Waiting for a picture","Playback starts at the stream's next keyframe."],wrong_clock:["Wrong clock","This device's clock differs from the network's. Correct it to watch."],not_video:["Not browser video","This channel carries a byte stream, not video from an encoder. Play it with gust watch."],unsupported_codec:["Cannot play","This browser cannot decode the video. Try another browser."],invalid_link:["Invalid link","The link is incomplete or mistyped. Copy all of it again."],invalid_file:["Not verified","This file could not be proven authentic."],unplayable_file:["Not browser video","The signatures are valid, but this recording cannot be played as video."],load_failed:["Cannot play","The player could not be downloaded. Check your connection."]},Lt={late:"skipped to return to live",encoder:"while the encoder was disconnected",restart:"between two broadcasts",revoked:"because a key was revoked",compromised:"while the channel was compromised",suspended:"while the browser was suspended",abandoned:"that the streamer could not upload",expired:"that the relays no longer keep",unknown:"of which no relay knows",undecodable:"that this browser could not decode"}});function Ie(n,e){return n.findLast(({first:t})=>t<=e)}function Ue(n){return S.isSupported(n.replace(/,[^"]*/,""))}var Ke,Pt,Jt,L,qe=C(()=>{"use strict";de();Pe();Y();W();Ke=3,Pt=2e3,Jt=5e3,L=class{#e;#A;#t;#i={startMs:performance.now()};#n={};#r;#s;#o;#d;#l="auto";#I;#g=[];#u=!1;constructor(e,t,A){this.#e=A,this.#A=new G(t,i=>this.#S(i)),this.#t=new q(e,{handleDisplayed:(i,s)=>{[this.#s,this.#o]=[i/1e3,s],this.#A.updateViewer(r=>r.handleDisplayed(i))},handleGap:({seconds:i,reason:s})=>this.#M(i,s)})}get link(){return this.#A.link}updateStatus(){let e=this.#t;e.checkSuspension(),this.#_(),this.#h(),this.#A.updateViewer();let t=this.#A.getStatus();this.#y(t)&&(t=this.#A.getStatus());let A=t.state==="ended";A&&e.endStream(),(!t.isSeeking||A)&&e.updatePosition();let[i,s]=this.#c(t);i==="ended"&&this.#k();let r=s==="not_admitted";r&&e.hasMedia&&e.interruptMedia("unavailable"),i==="ended"&&t.range?.hasEnded&&this.#B(void 0);let o=this.#C(t),g=o&&this.#i.target!==void 0?o.title:t.title;return{...this.#n,state:i,reason:s,warning:s==="unsupported_codec"?this.#r:void 0,channel:t.channel,name:r?void 0:t.name,title:r?void 0:g,renditions:t.renditions.filter(d=>!this.#g.includes(d)),rendition:e.rendition,selectedRendition:this.#a(),delayMs:t.range?.hasEnded?void 0:t.lagMs,hasMedia:e.hasMedia,isAudioOnly:e.isAudioOnly,isPaused:i==="paused",isRewound:this.#i.target!==void 0&&!t.range?.hasEnded,targetBufferSeconds:e.targetBufferSeconds,timeline:this.#E(t),shows:r?[]:t.shows}}setPaused(e){this.#t.setPaused(e),this.#_()}seekTo(e=1/0){let t=this.#A.getStatus(),A=this.#E(t),i=A!==void 0&&e<A.current,s=i||t.range?.hasEnded?0:Ke,[r,o]=[t.shows[0],t.shows.at(-1)];if(!A||!r||!o||e>=o.last-s)return this.#p(t.channel);let g=Math.min(A.current-(this.#s??1/0),Ke),d=Ie(t.shows,e)?.first??Math.min(r.first,t.range?.first??1/0),u=Math.floor(Math.max(e-Math.max(g,0),d));this.#b(u,i?d:void 0)}replay(){let e=this.#A.getStatus().shows.at(-1);e&&this.#Q(e)}selectRendition(e){let t=e!==this.#l;this.#l=e,this.#v(),t&&this.#w()}answerRaid(e){let t=this.#n.raidChannel;this.#n.raidChannel=void 0,!(!t||!e)&&(this.#n={},this.#r=void 0,this.#p(t),this.#e.handleNotice("Raid: you are now watching a different streamer"),this.#e.handleRaid())}close(){this.#t.close(),this.#A.close()}#c({state:e,reason:t}){if(t==="retired")return["revoked",t];let A=this.#i.target!==void 0,i=A&&this.#t.hasUnplayedMedia,s=g=>e===g||t===g&&!this.#t.hasPlayed;if(s("compromised"))return["compromised"];if(s("revoked")&&!i)return["revoked"];if(this.#r)return["error","unsupported_codec"];if(t==="not_video")return["error",t];if(t==="not_admitted")return["stalled",t];if(this.#t.isPaused)return["paused"];if(A&&this.#t.isAdvancing)return["rewind"];if(!A&&e==="live")return["live"];let r=performance.now()-this.#i.startMs<Jt;return A&&r&&!this.#t.hasPlayed?[this.#i.isAfterRevocation?"revoked":"starting"]:e==="ended"&&!i||t==="ended"&&!A?["ended"]:t!==void 0&&!["paused","ended","revoked"].includes(t)?["stalled",t]:[e==="starting"&&!A?"starting":"stalled"]}#C({shows:e}){let t=this.#f?void 0:this.#o??this.#i.target;return Ie(e,t??1/0)??e[0]}get#f(){return this.#i.target===void 0&&!this.#t.isPaused}#E(e){let t=this.#C(e);if(!t)return;let{first:A,last:i}=t,s=this.#f?i:this.#s??this.#i.target??i;return{first:A,last:i,current:Math.min(Math.max(s,A),i)}}#Q(e){this.#b(e.first,void 0),this.#i.awaitedShow=e,this.#t.setPaused(!1)}#y({state:e,reason:t,passedSequence:A=0,shows:i,channel:s}){let r=this.#i.awaitedShow;if(!r)return!1;let o=A===r.last&&t==="streamer_offline";if(A<=r.last&&!o&&!["ended","revoked"].includes(e))return!1;let g=Ie(i,r.first-1);return g?this.#Q(g):(this.#p(s),this.#e.handleNotice(Je(i.some(({isRevoked:d})=>d)))),!0}#B(e){this.#i={target:e,startMs:performance.now()},this.#t.isFollowingEdge=e===void 0}#p(e){this.#m(void 0),this.#t.setPaused(!1),this.#A.updateViewer(t=>t.watchChannel(e))}#b(e,t){this.#m(e),this.#A.updateViewer(A=>A.seekTo(e,t))}#w(){if(this.#i.target===void 0)return;if(this.#i.awaitedShow)return this.#Q(this.#i.awaitedShow);let e=this.#s?this.#s+.001:this.#i.target;this.#B(e),this.#t.interruptMedia("unavailable"),this.#A.updateViewer(t=>t.seekTo(e))}#m(e){this.#B(e),this.#s=this.#o=this.#d=void 0,this.#t.resetPosition()}#h(){this.#u!==this.#t.isBufferFull&&(this.#u=!this.#u,this.#A.updateViewer(e=>e.setPaused(this.#u)))}#a(){return this.#I?.includes(this.#l)===!1?"auto":this.#l}#v(){let[e,t]=[this.#a(),this.#g.at(-1)];this.#A.updateViewer(A=>A.selectRendition(e,t))}#_(){if(this.#t.isPaused)return void(this.#d??=performance.now());let e=performance.now()-(this.#d??1/0);if(this.#d=void 0,e<Pt||this.#i.target!==void 0)return;let{channel:t,range:A}=this.#A.getStatus();if(A?.hasEnded&&this.#s&&this.#t.hasUnplayedMedia)return this.#B(this.#s),this.#w();this.#t.hasPlayed&&this.#M(e/1e3,"late"),this.#p(t)}#S(e){switch(e.kind){case"fragment":return this.#D(e.fragment),this.#h();case"renditions":return this.#g=e.types.filter(([,t])=>t.startsWith("video/")&&!Ue(t)).map(([t])=>t),this.#I=e.types.map(([t])=>t),this.#v();case"flush":if(!e.reason)return this.#t.discardMedia();this.#t.interruptMedia(e.reason),this.#w(),this.#i.isAfterRevocation=e.reason==="revoked";return;case"conflict":this.#n.proof=new Blob([e.proof],{type:"application/octet-stream"});return;case"rejected":this.#n.rejectedCount=(this.#n.rejectedCount??0)+1;return;case"raidWithdrawn":return this.answerRaid(!1);case"raid":this.#n.raidChannel=e.channel,this.#i.target===void 0&&!this.#t.isPaused&&this.answerRaid(!0);return}}#D(e){let{mimeType:t}=e;if(this.#r=this.#i.awaitedShow=void 0,S.isSupported(t))return this.#t.pushFragment(e);Ue(t)?e.init&&(this.#e.handleNotice("This browser cannot decode the stream's sound"),this.#A.updateViewer(A=>A.removeAudio())):this.#r=t}#k(){this.#A.updateViewer(e=>{let t=e.takeFinalGap();t&&this.#t.reportFinalGap(t)})}#M(e,t){this.#n.gapCount=(this.#n.gapCount??0)+1,this.#e.handleNotice(V(e,t))}}});var X,Ve=C(()=>{"use strict";W();X=class{#e;#A;#t;#i;#n=0;#r=-1;constructor(e,t,A){this.#e=e,this.#A=t,this.#t=A,this.#i={channel:t.channel,title:`Recorded ${new Date(t.firstSequence*1e3).toLocaleString()}`,gapCount:t.gaps.length,disclaimer:Ge(t.isClip,t.isWholeShow)},!t.mediaError&&(e.onended=()=>{let i=t.sections[this.#r+1];i&&this.#s(i.startSeconds,!1)},this.#s(0,!1),e.playbackRate=1)}updateStatus(){let{duration:e,error:t,paused:A,readyState:i,videoWidth:s}=this.#e,{gaps:r,mediaError:o,sections:g}=this.#A;if(o)return{...this.#i,state:"error",reason:"unplayable_file",warning:o};let{baseSeconds:d}=g[this.#r],u=d+this.#e.currentTime,p=e&&this.#r===g.length-1?d+e:g.at(-1).endSeconds;for(let[c,l]of r)c>this.#n&&c<=u&&this.#t(V(l.seconds,l.reason));return this.#n=u,t?{...this.#i,state:"error",reason:"unsupported_codec",warning:t.message}:{...this.#i,state:"file",isPaused:A,hasMedia:i>0,isAudioOnly:i>0&&s===0,timeline:{first:0,current:u,last:p}}}setPaused(e){if(this.#e.ended&&this.#r===this.#A.sections.length-1&&!e&&this.#r>0)return this.replay();e?this.#e.pause():this.#e.play().catch(()=>{})}seekTo(e=this.updateStatus().timeline?.last??0){this.#n=e,this.#s(Math.max(e,0),this.#e.paused)}replay(){this.seekTo(0),this.setPaused(!1)}close(){this.#e.onended=null,URL.revokeObjectURL(this.#e.src),this.#e.removeAttribute("src"),this.#e.load()}#s(e,t){let{movie:A,sections:i}=this.#A,s=i.filter(({startSeconds:o})=>o<=e).length-1,r=i[s];r&&(s!==this.#r&&(this.#r=s,URL.revokeObjectURL(this.#e.src),this.#e.src=URL.createObjectURL(new Blob([A,r.moov],{type:A.type})),this.setPaused(t)),this.#e.currentTime=e-r.baseSeconds)}}});var Xe,We=C(()=>{Xe=`:host {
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
select {
  min-width: 0;
  max-width: 160px;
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

/* The status keeps its own row, where a stream cannot imitate it. */
.compact #bars {
  position: relative;
}
.compact #controls {
  position: absolute;
  inset: auto 0 100%;
  flex-wrap: nowrap;
  padding: 0;
  background: #141a23c0;
  transition: opacity 0.3s;
}
.compact.inactive #controls {
  opacity: 0;
}
.compact #timeline {
  order: 0;
  flex-basis: 0;
}
.compact #overlay {
  padding-bottom: 44px;
}
.compact #footer {
  padding-block: 2px;
}
.compact :is(#time, #rewind, #claims, #overlay-icon) {
  display: none;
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
`});var ze,je=C(()=>{ze=`<div id="frame" tabindex="0" role="group" aria-label="Video player">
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
      <select id="shows" aria-label="Show" hidden></select>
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
`});var $e,j,Ze=C(()=>{"use strict";$e="gust.1/sound",j=class{#e;constructor(e){this.#e=e;try{let t=JSON.parse(localStorage.getItem($e));Object.assign(e,{volume:t.volume,muted:t.muted})}catch{}}get level(){return this.#e.muted?0:this.#e.volume}setLevel(e){e>0&&(this.#e.volume=Math.min(e,1)),this.setMuted(e<=0)}setMuted(e){this.#e.muted=e;try{localStorage.setItem($e,JSON.stringify({volume:this.#e.volume,muted:e}))}catch{}}}});var Yt,Ce,Ot,Kt,Ut,qt,z,et=C(()=>{"use strict";We();je();Ze();W();Yt=5e3,Ce=10,Ot=1e3,Kt=50,Ut=320,qt=3e3,z=class{video;sound;#e;#A;#t;#i;#n={state:"idle"};#r=!1;#s={delayMs:0,timeMs:-1/0};#o=0;#d;constructor(e,t){this.#e=e,this.#t=t,this.#A=e.attachShadow({mode:"open",delegatesFocus:!0}),this.#A.innerHTML=ze;let A=new CSSStyleSheet;A.replaceSync(Xe),this.#A.adoptedStyleSheets=[A],this.video=this.#a("video"),this.sound=new j(this.video),this.#i=this.#a("timeline"),this.#l(),new ResizeObserver(([i])=>{let{width:s,height:r}=i.contentRect,o=r<Math.min(Ut,s*9/16+1);this.#a("frame").classList.toggle("compact",o)}).observe(e)}renderStatus(e){let t=this.#n,A=this.#A.activeElement;this.#n=e;let{state:i,gapCount:s=0}=e;i!==this.#e.getAttribute("state")&&this.#e.setAttribute("state",i),e.channel!==t.channel&&this.#w(e.channel??""),e.proof!==t.proof&&this.#m(e.proof),this.#h("channel",e.channel??""),this.#h("name",e.name??""),this.#h("title",e.title??""),this.#h("label",le(e)[0]),this.#h("gaps",s===0?"":s===1?"1 gap":`${s} gaps`),this.#h("raid-channel",e.raidChannel??""),this.#a("raid").hidden=!e.raidChannel,this.#Q(e),this.#y(e),this.#B(e),this.#p(e),this.#b(e,t),this.#h("disclaimer",e.disclaimer??""),this.#f(e,t),A?.closest("[hidden], :disabled")&&this.#E();let r=performance.now(),g=["live","rewind","file"].includes(i)&&!e.isPaused&&r-this.#o>qt;this.#a("frame").classList.toggle("inactive",g)}showNotice(e){this.#h("notice",e),clearTimeout(this.#d),this.#d=window.setTimeout(()=>this.#h("notice",""),Yt)}#l(){let e=this.#t,t={pause:()=>this.#g(),video:()=>this.#g(),overlay:()=>this.#n.isPaused&&this.#g(),rewind:()=>this.#C(-Ce),live:()=>e.seekTo(),replay:()=>e.replay(),retry:()=>e.reload(),"raid-accept":()=>e.answerRaid(!0),"raid-decline":()=>e.answerRaid(!1),mute:()=>this.#u(),fullscreen:()=>this.#c()};for(let[g,d]of Object.entries(t))this.#a(g).addEventListener("click",d);this.video.ondblclick=()=>this.#c(),this.#a("fullscreen").hidden=!document.fullscreenEnabled;let A=this.#i;A.oninput=()=>this.#r=!0,A.onchange=()=>{this.#r=!1,A.valueAsNumber>=Number(A.max)?e.seekTo():e.seekTo((this.#n.timeline?.first??0)+A.valueAsNumber)};for(let g of["pointerup","pointercancel","blur"])A.addEventListener(g,()=>setTimeout(()=>this.#r=!1));let i=this.#a("volume");i.oninput=()=>this.sound.setLevel(i.valueAsNumber);let s=this.#a("quality");s.onchange=()=>e.selectRendition(s.value);let r=this.#a("shows");r.onchange=()=>e.seekTo(Number(r.value));let o=this.#a("frame");o.onclick=({detail:g,target:d})=>{g>0&&d.closest("button")&&this.#E()},o.onkeydown=g=>this.#I(g);for(let g of["pointermove","pointerdown","keydown"])o.addEventListener(g,()=>this.#o=performance.now())}#I(e){let t=e.target,A=t.localName==="select"&&!/^[a-z]$/i.test(e.key)||e.key===" "&&t.localName==="button"||e.key.length>1&&t.id==="volume",s={" ":()=>this.#g(),k:()=>this.#g(),m:()=>this.#u(),f:()=>this.#c(),arrowleft:()=>this.#C(-Ce),arrowright:()=>this.#C(Ce),home:()=>this.#C(-1/0),end:()=>this.#t.seekTo()}[e.key.toLowerCase()];!s||A||e.ctrlKey||e.metaKey||e.altKey||(e.preventDefault(),s())}#g(){this.#n.state==="ended"?this.#t.replay():this.#t.setPaused(!this.#n.isPaused)}#u(){this.sound.setMuted(this.sound.level>0)}#c(){document.fullscreenElement?document.exitFullscreen():document.fullscreenEnabled&&this.#e.requestFullscreen()}#C(e){let{timeline:t}=this.#n;!t||e>0&&t.current>=t.last||this.#t.seekTo(Math.max(t.current+e,t.first))}#f(e,t){let[A,i]=[(e.delayMs??0)+Kt,performance.now()],s=i-this.#s.timeMs>Ot;e.state===t.state&&!s&&A<=this.#s.delayMs||(this.#s={delayMs:A,timeMs:i},this.#h("delay",e.delayMs===void 0?"":Oe(e.state,A)))}#E(){this.#a("frame").focus({preventScroll:!0})}#Q(e){let{state:t,reason:A,warning:i,hasMedia:s,isAudioOnly:r,proof:o,timeline:g}=e,[d,u]=le(e),h=e.isPaused?"Press play to watch.":"Waiting for verified video.",p=u??(s?void 0:h);this.#a("overlay").hidden=p===void 0&&!r,this.#h("overlay-title",p===void 0?"Audio only":d),this.#h("overlay-detail",p??""),this.#h("overlay-cause",i??""),this.#a("proof").hidden=t!=="compromised"||!o;let c=t==="ended"||A==="streamer_offline"||t==="revoked"&&!A;this.#a("replay").hidden=!c||!g,this.#a("retry").hidden=A!=="load_failed"&&(t!=="error"||!!A)}#y({state:e,isPaused:t,isRewound:A}){this.#a("pause").ariaPressed=String(t===!0||e==="ended"),this.#a("mute").ariaPressed=String(this.sound.level===0),this.#a("volume").valueAsNumber=this.sound.level,this.#a("live").hidden=!A}#B({timeline:e}){let t=this.#i;this.#a("rewind").disabled=t.disabled=!e;let{first:A,current:i,last:s}=e??{first:0,current:0,last:0};this.#r||Object.assign(t,{max:s-A,value:i-A});let[r,o]=[t.valueAsNumber,s-A].map(he);this.#h("time",e?`${r} / ${o}`:""),t.ariaValueText=`${r} of ${o}`}#p({shows:e=[],timeline:t}){let A=this.#a("shows");A.hidden=e.length<2,A.length!==e.length&&(A.length=e.length);for(let[i,s]of e.entries()){let r=A.options[e.length-1-i];(r.value!==String(s.first)||!r.text)&&Object.assign(r,{value:s.first,text:He(s)}),s.first===t?.first&&!r.selected&&(r.selected=!0)}}#b({renditions:e=[],rendition:t,selectedRendition:A="auto"},i){let s=this.#a("quality");s.hidden=e.length===0,e.join()!==(i.renditions??[]).join()&&s.replaceChildren(...["auto",...e].map(r=>new Option(r,r))),s.value!==A&&e.length>0&&(s.value=A);for(let r of s.options){let o=Ye(r.value,r.selected?t:void 0);r.text!==o&&(r.text=o)}}#w(e){let t=this.#a("identicon").getContext("2d"),A=i=>e.charCodeAt(e.length-1-i);t.clearRect(0,0,5,5),t.fillStyle=`hsl(${A(15)*A(16)} 75% 68%)`;for(let i=0;i<15;i++){if(A(i)%2!==1)continue;let[s,r]=[i%3,Math.floor(i/3)];t.fillRect(s,r,1,1),t.fillRect(4-s,r,1,1)}}#m(e){let t=this.#a("proof");URL.revokeObjectURL(t.href),t.href=e?URL.createObjectURL(e):""}#h(e,t){let A=this.#a(e);A.textContent!==t&&(A.textContent=t),A.hidden=t===""}#a(e){return this.#A.getElementById(e)}}});var tt={};dt(tt,{GustPlayerElement:()=>$});var Vt,$,At=C(()=>{"use strict";qe();Ve();ge();re();Y();J();et();Vt=40,$=class extends HTMLElement{static observedAttributes=["src","only-relay","muted"];#e=new z(this,{setPaused:e=>e?this.pause():this.play(),seekTo:e=>this.seekTo(e),replay:()=>this.#d(e=>e.replay()),reload:()=>this.load(),answerRaid:e=>this.#r?.answerRaid(e),selectRendition:e=>this.selectRendition(e)});#A;#t;#i={state:"idle"};#n=new AbortController;get status(){return this.#i}get src(){return this.getAttribute("src")??""}set src(e){this.setAttribute("src",e)}get currentSrc(){return this.#r?.link??""}get muted(){return this.#e.video.muted}set muted(e){this.#e.video.muted=e}get volume(){return this.#e.video.volume}set volume(e){this.#e.video.volume=e}get#r(){return this.#A instanceof L?this.#A:void 0}play(){this.#d(e=>e.setPaused(!1))}pause(){this.#d(e=>e.setPaused(!0))}seekTo(e){this.#d(t=>t.seekTo(e))}selectRendition(e){this.#d(()=>this.#r?.selectRendition(e))}load(){let e=this.src;this.#t&&this.isConnected?this.openFile(this.#t):e&&this.isConnected?this.#o(()=>this.#s(e)):this.#I({state:"idle"})}openFile(e){return this.#t=e,this.#o(async t=>{let A=await ke(e,t);return()=>new X(this.#e.video,A,i=>this.#e.showNotice(i))})}connectedCallback(){for(let e of["src","muted","volume"]){let t=Object.getOwnPropertyDescriptor(this,e);t&&Reflect.deleteProperty(this,e)&&Reflect.set(this,e,t.value)}this.load()}disconnectedCallback(){this.load()}attributeChangedCallback(e,t,A){if(e==="muted")return void(this.muted=A!==null);e==="src"&&(this.#t=void 0),this.load()}async#s(e){let t=this.getAttribute("only-relay"),A=H().then(()=>ve(e)),i=e.startsWith("gust://")?Promise.resolve(e):A,[s,r]=await Promise.all([A,t?[]:i.then(Se)]);return()=>new L(this.#e.video,{link:s,onlyRelay:t,seedLists:r},{handleNotice:o=>this.#e.showNotice(o),handleRaid:()=>this.dispatchEvent(new Event("raid"))})}async#o(e){this.#I({state:"starting"});let{signal:t}=this.#n=new AbortController;try{let s=await e(t);if(t.aborted)return;this.#A=s()}catch(s){t.aborted||this.#l(s);return}let A=()=>this.#d(),i=setInterval(A,Vt);t.addEventListener("abort",()=>clearInterval(i)),document.addEventListener("visibilitychange",A,{signal:t}),A()}#d(e){try{if(!this.#A)return;e?.(this.#A),this.#g(this.#A.updateStatus())}catch(t){this.#l(t)}}#l(e){this.#I({state:"error",reason:e instanceof Q?e.reason:void 0,warning:e instanceof Error?e.message:String(e)})}#I(e){this.#n.abort(),this.#A?.close(),this.#A=void 0,this.#g(e)}#g(e){let t=e.state!==this.#i.state||e.reason!==this.#i.reason;this.#i=e,this.#e.renderStatus(e),t&&this.dispatchEvent(new Event("statechange"))}};customElements.define("gust-player",$)});ge();"document"in globalThis?await Promise.resolve().then(()=>(At(),tt)):Me();
/*! Bundled license information:

xz-decompress/dist/package/xz-decompress.js:
  (*!
   * Based on xzwasm (c) Steve Sanderson. License: MIT - https://github.com/SteveSanderson/xzwasm
   * Contains xz-embedded by Lasse Collin and Igor Pavlov. License: Public domain - https://tukaani.org/xz/embedded.html
   * and walloc (c) 2020 Igalia, S.L. License: MIT - https://github.com/wingo/walloc
   *)
*/
